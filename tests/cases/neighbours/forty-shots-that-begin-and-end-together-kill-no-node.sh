# The brief's farm: 1,000 nodes and forty shots of 20,000 workers. Nothing fails, but the shots all begin at once, and then all
# but one lose their clients at once. No node is declared dead, no daemon crashes, and the last shot's workers all live.
# Other work competes meanwhile, with sixteen busy programs for each core.
# Control: they begin and end one after another, with no rivals. It needs the whole of a machine of 32 cores.
# Time limit: 400 s
ulimit -n "$(ulimit -Hn)"
cluster 1000
cat >shot <<'END'
set -m
for group in $(seq 200); do
	(set +m; for worker in $(seq 100); do (trap - INT; sleep 9999) & done; echo ready; wait) &
done
wait
END
logs_with() { grep -rlE --include='node-*.log' "$1" "$VP_CLUSTER" | wc -l || true; }
judge() {
	[ "$(logs_with 'declared dead by|crashed with')" = 0 ] ||
		fail "$1, $(logs_with 'declared dead by') nodes were declared dead and $(logs_with 'crashed with') crashed"
}
are_ready() { [ "$(cat shot*.out | wc -l)" = 8000 ]; }
is_one_left() { [ "$(vp jobs --json | jq '[.[] | select(.state != "finished")] | length')" = 1 ]; }

for n in $(seq $((16 * $(nproc)))); do trigger setsid -f sh -c 'while :; do :; done' </dev/null >/dev/null 2>&1; done
for n in $(seq 0 39); do
	start "shot$n" vp run shot
	! control || sleep 1
done
within 60 are_ready || { judge "as the shots began"; fail "the shots have not begun after 60 s"; }
judge "as the shots began"
for n in $(seq 39); do
	signal KILL "shot$n"
	! control || sleep 1
done
within 120 is_one_left || { judge "as the shots ended"; fail "the shots have not ended after 120 s"; }
judge "as the shots ended"
try ps 60 bash -o pipefail -c "vp ps | grep -c 'sleep 9999'"
expect 0 20000
