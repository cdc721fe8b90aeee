# A shared folder has a link, `logs`, to each machine's own disk. A detached shot is told to write its log there. The log is on the machine
# where that was typed, and `vp logs` prints it. Control: `--output` names the disk itself.
machines_with_disks 4
ln -s ssd logs
for shot in 1 2 3; do
	job=$(on 4 vp run --detach --output "$(either logs ssd)/$shot" -c 'echo rendered')
	on 4 vp wait "$job"
	try logs 10 on 4 vp logs "$job"
	expect 0 rendered
done
