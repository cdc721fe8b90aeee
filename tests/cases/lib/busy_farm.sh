# shellcheck shell=bash
# Eight machines of four cores, which a script on machine 4 keeps full of frames of 2 s.

busy_farm() {
	plan='--cores 4' machines 8
	cat >shot <<'END'
frame() { sleep 2; whereami; }
for f in $(seq 1500); do need --retry 99 frame & done
wait
END
	start shot on 4 vp run --place here shot
	await said shot .
	start ends bash -c 'tail -n 0 -f shot.out | while read -r node; do echo "$node $EPOCHREALTIME"; done'
	await said ends .
	began=$EPOCHREALTIME
}

# were_busy_at_first MACHINE...: frames filled nine tenths of those machines in the 10 s after busy_farm, which ended 12 s ago or more.
were_busy_at_first() {
	local percent
	percent=$(grep "^[$*] " ends.out | awk -v began="$began" -v cores=$(($# * 4)) '
		{ to = $2 - began; from = to - 2; if (from < 0) from = 0; if (to > 10) to = 10; if (to > from) busy += to - from }
		END { print int(busy * 10 / cores) }')
	echo "$percent% busy in the first 10 s" >&2
	((percent >= 90)) || fail "the healthy machines were $percent% busy in the first 10 s"
}

# stay_busy MACHINE...: frames fill nine tenths of those machines for the next 20 s.
stay_busy() {
	local before ran room=$(($# * 4 * 10))
	before=$(wc -l <shot.out)
	sleep 20
	ran=$(tail -n "+$((before + 1))" shot.out | grep -c "[$*]" || true)
	echo "ran $ran frames of $room" >&2
	((ran * 10 >= room * 9)) || fail "the healthy machines ran $ran frames, and had room for $room"
}

# lossy MACHINE: half of its packets are lost, each way.
lossy() {
	drop iifname "port$1" numgen random mod 2 == 0
	drop oifname "port$1" numgen random mod 2 == 0
}

has_no_seat() { on 4 timeout 3 vp nodes --json | jq -e ".[] | select(.node == $1).role != \"coordinator\"" >/dev/null; }
