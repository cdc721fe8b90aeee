# make finds its target up to date, so the need that `--redo` names is never run. The job must not give 0 with the old picture.
# Once the target is removed, the same order succeeds. In the control it is removed at first.
cluster 2
printf 'picture:\n\tneed --name beauty.1 -o picture cp look picture\n' >Makefile
echo old >look
vp run --detach --name shot make >/dev/null
vp wait shot
echo new >look
if ! control; then
	vp resume shot --redo beauty.1 >/dev/null
	try shot 20 vp wait shot
	[ "$status" = 1 ] && grep -q 'no need of beauty' shot.err || fail "the picture is $(cat picture), and $seen"
fi
rm picture
vp resume shot --redo beauty.1 >/dev/null
try shot 20 vp wait shot
[[ $status = 0 && $(cat picture) = new ]] || fail "the picture is $(cat picture), and $seen"
