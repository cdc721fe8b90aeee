# A program moves away, and a stranger on its old machine gets its real PID. A reader of a pipe then leaves that node too, and exits.
# Its parent hears of that at once. Control: nobody gets the PID.
cluster 2
vp balance off >/dev/null
start job env VP_NODE=1 vp run --place here -c '/bin/sleep 601 & stays=$!
/bin/sleep 602 & echo $!
until [ -e go ]; do sleep 0.1; done
echo read | { migrate 2; read -r line; echo $line; }
kill $stays $!'
await pgrep -xf '/bin/sleep 602' >real
await said job .
vp migrate "$(cat job.out)" 2
await test ! -e "/proc/$(cat real)"
take_pid() {
	local real
	read -r real <real
	echo $((real - 1)) >/proc/sys/kernel/ns_last_pid
	sleep 600 &
	[ $! = "$real" ]
}
trigger await take_pid
touch go
finish job 10
expect 0 "$(head -n 1 job.out) read"
