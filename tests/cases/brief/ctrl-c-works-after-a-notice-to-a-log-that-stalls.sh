# `vp run shot >log 2>&1`, and the log's server stalls. The shot's first process dies with its node, which vp run says at once.
# Ctrl-C still ends the other process. Control: no stall.
cluster 5
nfs
echo 'migrate 5; (migrate 2; : >begun; sleep 1000) & wait' >shot
start job sh -c "VP_NODE=1 exec vp run --place here shot >nfs/log 2>&1"
await test -e begun
stall
vp cluster kill 5
await eval 'listed "all(.node != 5)" 2>/dev/null'
sleep 1
signal INT job
within 10 listed 'length == 0' && reached=yes || reached=
unstall
[ -n "$reached" ] || fail "the job still runs 10 s after Ctrl-C"
