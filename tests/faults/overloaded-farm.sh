# shellcheck shell=bash
# 400 nodes, each a machine of its own, are squeezed onto two cores. Ten shots are stopped at once while 24 nodes
# fall silent. The farm must recover by itself. It takes four cores for two minutes, so `make test` leaves it out:
#   mkdir FOLDER; cp bench/shot.sh FOLDER; tests/cases/lib/sandbox build/bin FOLDER 400 tests/faults/overloaded-farm.sh; cat FOLDER/verdict
ulimit -n "$(ulimit -Hn)"
vp cluster up --nodes 400 --transport tls --timeout 120
mapfile -t sizes < <(seq 20 3 200)
mapfile -t victims < <(seq 5 17 400)
for shot in {1..10}; do
	start "shot$shot" vp run shot.sh "$shot" "${sizes[@]}"
	sleep 0.5
done
sleep 12

two_cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')
for daemon in $(pgrep -x vpd); do taskset -apc "$two_cores" "$daemon" >/dev/null || true; done
began=$SECONDS
for shot in {1..10}; do signal INT "shot$shot"; done
sleep 0.3
vp cluster pause "${victims[@]}"
sleep 12
vp cluster resume "${victims[@]}"

has_recovered() {
	for shot in {1..10}; do ended "shot$shot" || return; done
	timeout 3 vp nodes --json | jq -e 'all(.state == "up")' >/dev/null
}
within 180 has_recovered || fail "the farm has not recovered after $((SECONDS - began)) s"
echo "recovered after $((SECONDS - began)) s, with $(ss -Htn | wc -l) sockets" >&2
