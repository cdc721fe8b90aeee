# A kept frame on machine 4 has its picture unsent. It goes on though its node is slow to join after a cut, and though its script's node
# stalls, within the lease, while its own restarts.
. /share/inside/late_writes.sh
folder /v4
install /dev/stdin render <<'END'
#!/usr/bin/python3
import os, time
with open("p", "wb", buffering=0) as picture:
    picture.write(b"none " + os.environ["VP_ATTEMPT"].encode())
    with open("/proc/self/comm", "w") as name:
        name.write("awaits1")
    while open("/run/stage").read(1) != "3":
        time.sleep(0.2)
    picture.seek(0)
    picture.write(b"full")
END
is_awaited() { FOLDER=/ on 1 vp ps --json | grep -q 'which has its frame'; }
is_attended() { FOLDER=/ on 1 vp ps --json | grep -q 'it is a kept frame'; }
has_logged() { daemons_log | tail -n +"$((lines + 1))" | grep -q "$1"; }
signal_daemon() { FOLDER=/ on "$2" sh -c "kill -$1 \$(systemctl show -P MainPID vpd)"; }
# goes_on WHEN
goes_on() {
	local frames
	await is_attended
	frames=$(await are_at 1 1 && pgrep -x awaits1)
	check "the frame after $1" "$frame" "$frames"
	frame=$frames
}

set_stage 0
patience=600 begin --place here -c 'echo $$; need --keep=300 --retry 2 -t fourth -o p ./render'
patience=200 await are_at 1 1
frame=$(pgrep -x awaits1)
await has_gate

# One coordinator is enough to tell it of its verdict, and not to admit it.
lines=$(daemons_log | wc -l)
cut_off
await is_awaited
for n in 2 3; do ip -n render4 route add blackhole "198.18.0.$n"; done
plug_in
within 120 has_logged 'declared dead' || fault 'set-up: it has not heard of its verdict'
sleep 25
! has_logged 'joined in view' || fault 'set-up: it has joined'
for n in 2 3; do ip -n render4 route delete blackhole "198.18.0.$n"; done
goes_on 'a slow return'

lines=$(daemons_log | wc -l)
FOLDER=/ on 4 systemctl stop vpd
await is_awaited
signal_daemon STOP 1
FOLDER=/ on 4 systemctl start vpd
within 10 has_logged 'joined in view' || fault 'set-up: it has not joined'
sleep 7
signal_daemon CONT 1
goes_on "a stall of its script's node"

set_stage 3
finish_shot
check 'its picture' 'full 1' "$(text_of "$FOLDER/p")"
