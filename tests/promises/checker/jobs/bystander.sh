# bystander.sh NODE...: on each node a child reads a file, runs a real program, and waits for Ctrl-C.
hello
for node; do
	{
		be_unreported "on$node"
		until migrate "$node" 2>/dev/null; do sleep 0.2; done
		read -r text </mnt/jobs/sums.txt && /bin/true && say ready
		exec sleep 86400
	} &
done
wait
leave 0
