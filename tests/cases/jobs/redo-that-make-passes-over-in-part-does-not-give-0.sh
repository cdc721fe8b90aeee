# `--redo beauty.1-2` under make, which finds only frame 2 out of date. The job must not give 0 with frame 1's old picture.
# In the control both targets are removed.
cluster 2
printf 'all: 1.exr 2.exr\n%%.exr:\n\tneed --name beauty.$* -o $@ cp look $@\n' >Makefile
echo old >look
vp run --detach --name shot make >/dev/null
vp wait shot
echo new >look
rm 2.exr $(either '' 1.exr)
vp resume shot --redo beauty.1-2 >/dev/null
try shot 20 vp wait shot
[[ $status != none && ($status != 0 || $(cat 1.exr) = new) ]] || fail "frame 1's picture is $(cat 1.exr), and $seen"
