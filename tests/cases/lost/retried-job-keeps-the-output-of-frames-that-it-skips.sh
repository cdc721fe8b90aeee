# After `vp run --retry 1 shot >report`, the report has the line of every frame, also of those that had finished before
# the script's node failed, and that the next attempt skips. The control loses no node.
vp cluster up --nodes 4 --cores 2 >/dev/null
cat >shot <<'END'
frame() { need -o "$1.exr" sh -c "echo picture >$1.exr; echo frame$1"; }
frame 1
frame 2
[ "$VP_ATTEMPT" != 1 ] || migrate 4
: >halfway
until [ -e go ]; do sleep 0.1; done
frame 3
END
start job sh -c 'VP_NODE=1 exec vp run --retry 1 shot >report'
await test -e halfway
await grep -q frame2 report
trigger vp cluster kill 4
touch go
finish job 40
output=$(sort -u report | paste -sd' ') seen="the job gave status $status, and the report has only '$output'"
expect 0 "frame1 frame2 frame3"
