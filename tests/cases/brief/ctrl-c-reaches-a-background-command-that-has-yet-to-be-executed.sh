# Ctrl-C is typed after a shell's child has ignored SIGINT for `&`, and before its exec: it is opening a FIFO. The command
# does not wait out the grace. Control: vsh.
cluster 3
mkfifo input
for shell in $(either 'dash bash' vsh); do
	start job vp run --grace 40 "$shell" -c '/bin/sleep 60 <input & echo started; wait'
	await said job started
	sleep 0.5
	signal INT job
	sleep 0.5
	exec 3<>input
	finish job 15
	exec 3>&-
	[ "$status" != none ] || fail "$shell: $seen"
done
