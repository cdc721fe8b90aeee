# A helper whose own output is redirected writes 600 kB to a sibling's stdout through /proc/PID/fd/1. All of it arrives.
cat >shot.sh <<'END'
/bin/sh -c 'until [ -e over ]; do sleep 0.1; done' &
sleep 1
/bin/bash -c "seq 100000 >>/proc/$!/fd/1" </dev/null >/dev/null 2>&1
: >over
wait
END
cluster 2
try job 30 $(either 'vp run --place here' dash) shot.sh
[ "$status" = 0 ] && seq 100000 | cmp -s - job.out || fail "$seen"
