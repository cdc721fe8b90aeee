# `vp attach` shows a detached job, and is stopped with Ctrl-Z. Its terminal then closes, which sends it SIGHUP and
# SIGCONT. The job goes on to its end. Control: there is only the SIGCONT.
cluster 2
job=$(vp run --detach -c 'until [ -e go ]; do echo working; sleep 0.1; done')
# It is not this shell's own child, since bash leaves its loops when a child is stopped by SIGTSTP.
start window dash -c 'vp attach "$0" & echo $! >client; wait' "$job"
await said window working
await test -s client
client=$(cat client)
kill -s TSTP "$client"
await grep -q '^State:.T' "/proc/$client/status"
trigger kill -s HUP "$client"
kill -s CONT "$client"
trigger finish window 20
touch go
try job 20 vp wait "$job"
expect 0 ""
