# A shot has its log on its own machine's disk, and has failed. That machine has since lost the mount of the shot's folder, so `vp resume`
# renders it on another. `vp logs` then prints what that attempt wrote, or fails. It does not give the first attempt's lines as the whole log.
# Control: the mount stays.
machines_with_disks 4
file_server 1 2 3 4
mkdir -m777 server/shot
job=$(on 4 env -C files/shot vp run --detach --retry 0 --output /mnt/ssd/log -c 'echo "attempt $VP_ATTEMPT"; [ $VP_ATTEMPT != 1 ]')
on 1 vp wait "$job" || true
trigger on 4 umount --lazy files
sleep 3
try resume 15 on 1 vp resume "$job"
[ "$status" = 0 ] || fail "$seen"
next=$output
try wait 15 on 1 vp wait "$next"
if control || [ "$status" = 0 ]; then
	expect 0 ''
	try logs 10 on 4 vp logs "$next"
	expect_or_failure 'attempt 1 attempt 2' .
fi
