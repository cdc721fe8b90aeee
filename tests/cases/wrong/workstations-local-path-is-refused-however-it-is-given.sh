# A workstation's job is given a file in the workstation's /tmp by a relative path, or through a link.
# It is refused, and says why. One that only asks for a temporary folder runs. Control: the files are shared.
machines 3
workstation
mkdir shared
folder=$(either /tmp /mnt/shared)
on 9 sh -c "echo scene >$folder/scene"
ln -s "$folder/scene" link
for command in "cat ..$folder/scene" "cat link" "dd status=none if=link"; do
	try job 20 on 9 vp run $command
	if control; then [ "$status" = 0 ]; else [ "$status" = 1 ] && grep -q "is render9's own" job.err; fi || fail "$command: $seen"
done
try job 20 on 9 vp run -c 'rmdir "$(mktemp -d -p /tmp)"'
expect 0 ""
