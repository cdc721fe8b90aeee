# `vp run --detach --output /tmp/log` on a workstation is refused and leaves that file alone, or `vp logs` shows the job's
# output. So for /dev/stdout. Control: the file is shared.
machines 3
workstation
log=$(either /tmp/log /mnt/log)
on 9 sh -c "echo older >$log"
for name in "$log" "$(either /dev/stdout "$log")"; do
	try run 20 on 9 vp run --detach --output "$name" echo rendered
	if [ "$status" = 0 ]; then
		job=$output
		try wait 20 on 9 vp wait "$job"
		try logs 20 on 9 vp logs "$job"
		expect 0 rendered
	else
		! control && [ "$(on 9 cat "$log")" = older ] || fail "$seen, and the log is now '$(on 9 cat "$log")'"
	fi
done
