# A workstation's job names the workstation's /tmp in its text: as a folder, by a link, or by a relative path. It uses that one, or is
# refused. Control: the folder is shared.
machines 3
workstation
mkdir shared
folder=$(either /tmp /mnt/shared)
for n in 1 2 3 9; do on $n sh -c "echo scene of $n >$folder/scene"; done
ln -s $folder/scene link
echo picture >picture
try job 20 on 9 vp run -c "cp picture $folder/"
[ "$status" != 0 ] || on 9 test -e $folder/picture || fail "the picture is on another machine; $seen"
for text in "cd $folder; cat scene" "cat link" "cat ..$folder/scene"; do
	try job 20 on 9 vp run -c "$text"
	[ "$status" != 0 ] || expect 0 "scene of 9"
done
