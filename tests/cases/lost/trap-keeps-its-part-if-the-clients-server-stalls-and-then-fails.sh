# `cat part && rm part` never loses both, also in a trap after Ctrl-C, when the server of `vp run`'s file first stalls and then is gone.
# Control: it does neither.
cluster 2
nfs
echo "the only copy" >part
echo 'trap "cat part && rm part; exit 3" INT; : >begun; while :; do sleep 0.1; done' >shot
start job sh -c "exec vp run --grace 20 shot >nfs/whole"
await test -e begun
stall
signal INT job
within 5 test ! -e part || true
trigger signal KILL nfs
finish job 30
[ -s part ] || [ -s nfs/whole ] || fail "both are lost; $seen"
