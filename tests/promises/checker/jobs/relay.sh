# A frame under `need --retry` is sent eight signals by its PID and then one by its group, three times over.
trap '' 10 14 USR2
hello
frame() {
	be_unreported "frame$VP_ATTEMPT"
	over=
	trap 'say got 10' 10
	trap 'say got 14' 14
	trap over=1 USR2
	hello
	: >"$WORK/ready"
	while [ -z "$over" ]; do sleep 0.1; done 2>/dev/null
	leave 7
}
set -m
need --retry 1 frame &
relay=$!
set +m
until [ -e "$WORK/ready" ] || ! kill -0 $relay 2>/dev/null; do sleep 0.1; done
for k in 1 2 3; do
	for each in 1 2 3 4 5 6 7 8; do kill -10 $relay || break 2; done
	kill -14 -$relay && say sent $k
done 2>/dev/null
while kill -USR2 $relay 2>/dev/null; do sleep 0.5; done
collect
leave 0
