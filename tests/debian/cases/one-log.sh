# Jobs that are typed on two machines append to one log, through `vp run >>log` and by its name, and the shell adds a line afterwards.
for mount in $mounts; do
	folder "$mount"
	install /dev/stdin script <<'EOF'
migrate "$2"
for i in 1 2 3 4 5 6 7 8 9 10; do echo "$1 printed $i"; echo "$1 noted $i" >>log; /bin/echo "$1 told $i" >&2; sleep 0.2; done
EOF
	install -o ann -m 644 /dev/null log
	on 2 setpriv --reuid ann --regid ann --init-groups sh -c 'timeout -k 10 200 vp run ./script b 4 >>log 2>&1; : >over' &
	check "the status, on $mount" "0: " "$(outcome ann sh -c 'exec >>log 2>&1; echo before; timeout -k 10 200 vp run ./script a 3 &&
		timeout 200 sh -c "until ls | grep -qx over; do sleep 1; done" && vp run true && echo after')"
	wait
	check "whole lines, on $mount" 62 "$(sort -u log | grep -acxE '[ab] (printed|noted|told) [0-9]+|before|after')"
done
