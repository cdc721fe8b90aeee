# A shot's frame fails before it has written anything. Another job renders that frame, and gives 0. The shot is then resumed, and its
# renderer fails again at its start. The good picture must still be there. In the control the shot is not resumed.
cluster 2
mkdir out
vp run --detach --name shot need -o out/1.exr sh -c 'echo no licence; exit 1' >/dev/null
try first 30 vp wait shot
expect 1 ''
try other 30 vp run need -o out/1.exr sh -c 'echo good >out/1.exr'
expect 0 ''
trigger vp resume shot >/dev/null
try resumed 30 vp wait shot
expect 1 ''
grep -qsx good out/1.exr || fail "the other job's picture is gone, and its folder has: $(find out -type f -printf "%p ")"
