# `cat part && rm part` never loses both, also in the trap that saves a shot's work at Ctrl-C, when `vp run`'s file has no room.
cluster 2
mkdir small
mount -t tmpfs -o size=64k tmpfs small
cat /dev/zero >small/filler 2>/dev/null || true
echo "the only copy" >part
echo 'trap "cat part && rm part; exit 3" INT; : >begun; while :; do sleep 0.1; done' >shot
start job sh -c "exec $(either 'vp run --grace 20' dash) shot >small/whole"
await test -e begun
signal INT job
finish job 30
[ "$status" = 3 ] || fail "set-up: $seen"
[ -s part ] || [ -s small/whole ] || fail "both are lost; $seen"
