# Each frame is two needs in a row, with retries to spare. The subshell that waits for them is no need itself.
hello
for k in 1 2 3 4 5 6; do
	need --retry 20 /bin/sleep 0.$k && need --retry 20 /bin/sleep 0.5 &
done
collect
leave 0
