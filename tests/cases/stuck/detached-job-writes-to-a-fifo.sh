# `vp run --detach --output FIFO`, with a reader waiting: the reader gets the output and the job ends, or the start is refused. Control: a file.
cluster 2
trigger mkfifo log
trigger start reader cat log
trigger await grep -q wait_for_partner "/proc/${pid_of[reader]:-}/wchan"
try job 10 vp run --detach --output log -c 'echo frames'
if [ "$status" = 0 ]; then
	try waiter 8 vp wait "$output"
	expect 0 ""
fi
