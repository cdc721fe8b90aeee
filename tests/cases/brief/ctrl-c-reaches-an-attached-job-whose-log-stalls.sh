# `vp attach` shows a detached job whose output file is on a server that stalls. The job is not writing. Ctrl-C ends it.
cluster 2
nfs
job=$(vp run --detach -o nfs/log -c 'until [ -e seen ]; do echo working; sleep 0.1; done; exec >/dev/null 2>&1; : >quiet; sleep 1000')
start window vp attach "$job"
await said window working
touch seen
await test -e quiet
stall
sleep 1 # For the client's next look at the file.
signal INT window
within 10 listed 'length == 0' && reached=yes || reached=no
unstall
[ $reached = yes ] || fail "the job still runs 10 s after Ctrl-C"
