# `vp attach` shows a detached job, and is stopped with Ctrl-Z. Its terminal then closes, which sends it SIGHUP and
# SIGCONT. The job goes on to its end. Control: there is only the SIGCONT.
cluster 2
job=$(vp run --detach -c 'until [ -e go ]; do echo working; sleep 0.1; done')
start window vp attach "$job"
await said window working
signal TSTP window
await eval '[[ $(ps -o stat= -p "${pid_of[window]}") == T* ]]'
trigger signal HUP window
signal CONT window
trigger finish window 20
touch go
try job 20 vp wait "$job"
expect 0 ""
