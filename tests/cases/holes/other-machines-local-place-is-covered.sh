# A program with a mount namespace of its own cannot leave its machine, and is not compared. It still finds nothing of that machine's
# own disk, by any name, if its job was submitted elsewhere. Control: the job is submitted on that machine, and has the disk.
machines_with_disks 2
on 2 sh -c 'echo other >ssd/scene'
mkdir view
try job 20 on "$(either 1 2)" vp run --place here -c 'migrate 2; exec unshare --mount sh -c "mount --rbind /mnt view; cat view/ssd/scene; : >view/ssd/new"'
if control; then
	expect 0 other
else
	[[ $status != 0 && $status != none && -z $output ]] && on 2 test ! -e ssd/new || fail "$seen"
fi
