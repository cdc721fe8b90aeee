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
