# shellcheck shell=bash
# Forty shots of 20,000 workers sleep on 100 nodes, and three people type `vp ps` at one node, twice. Each listing is whole,
# and no node is declared dead. In the control, each lists one job.

list_a_full_farm() {
	cluster 100
	cat >shot <<'END'
worker() { trap - INT; sleep 9999; }
frames=$(seq 100)
for group; do
	(for frame in $frames; do worker & done; echo ready; wait) &
done
wait
END
	for n in $(seq 40); do start "shot$n" vp run shot $(seq 1001 1200); done
	are_ready() { [ "$(cat shot*.out | wc -l)" = 8000 ]; }
	within 90 are_ready || fail "set-up: the shots did not start"
	job=$(vp jobs --json | jq '.[0].job')
	for round in 1 2; do
		for n in 1 2 3; do start "ps$n" bash -o pipefail -c "VP_NODE=7 vp ps $(either '' "--job $job") | grep -c 'sleep 9999'"; done
		for n in 1 2 3; do
			finish "ps$n" 60
			! grep -rqs --include='node-*.log' 'declared dead by' "$VP_CLUSTER" ||
				fail "a node was declared dead. Its longest stall: $(grep -rhoE --include='node-*.log' '[0-9]+ ms$' "$VP_CLUSTER" | sort -n | tail -n 1)"
			expect 0 "$(either 800000 20000)"
		done
	done
}
