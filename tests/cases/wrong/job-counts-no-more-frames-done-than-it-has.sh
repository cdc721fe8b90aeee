# The daemon through which shots were submitted restarts, and soon afterwards a coordinator stalls until its verdict.
# Counts may then be inexact by a node's last moment, but no shot of 48 frames has more than 48 done.
plan='--cores 5' machines 4
shots=()
for _ in 1 2 3 4 5; do
	shots+=("$(on 4 vp run --detach bash -c 'for frame in {1..48}; do need --retry 3 /bin/sleep 1 & done; wait')")
done
sleep 4
trigger on 4 vp cluster kill 4
sleep 3
trigger on 4 vp cluster restart 4
sleep 1
on 2 vp cluster pause 2
sleep 7
on 2 vp cluster resume 2
for shot in "${shots[@]}"; do on 1 vp wait "$shot" || true; done
most=$(on 1 vp jobs --json | jq 'map(.done) | max')
((most <= 48)) || fail "a shot of 48 frames has $most done"
