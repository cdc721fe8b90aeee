# `vp usage` gives the same figures whatever the order in which it reads a job's frames, which changes with the scribe.
# These four hold 0.0011925 core hours, which is half way between two figures of six places. Control: the order stays.
vp cluster up --nodes 1 --history /mnt/history >/dev/null
vp run -c 'for i in 1 2 3 4; do need true; done'
await sh -c 'ls history/*/*.end 2>/dev/null'
book=$(ls history/*/*.jsonl)
cp "$book" lines
# held SECONDS...: with those as the frames' times.
held() {
	jq -c --slurp --argjson times "[$1]" 'to_entries[] | .value + {seconds: $times[.key]}' lines >"$book"
	vp usage --json | jq '.[0].core_hours_held'
}
first=$(held 1.094,1.093,1.06,1.046)
[[ $first = 0.00119[23] ]] || fail "set-up: the frames held $first core hours"
for order in $(either '1.046,1.06,1.093,1.094 1.093,1.046,1.094,1.06 1.06,1.094,1.046,1.093' 1.094,1.093,1.06,1.046); do
	[ "$(held "$order")" = "$first" ] || fail "they held $first core hours, and in the order $order $(held "$order")"
done
