# The coordinators' machines are short of network for a minute: others' traffic fills their links, so that packets wait 3 to 4 s and some are lost.
# Nothing fails. So no node is declared dead, a bystander's workers live, and within 30 s of the load's end the farm is whole and runs a job.
# Control: the links are as slow, and carry only the farm's own traffic.
# Time limit: 200 s
machines 8 4
start bystander on 5 vp run --place here -c '
	for n in $(seq 32); do { migrate $n && echo "on $n" && sleep 1000; } & done
	wait -n; echo "a worker: $WAIT_REASON"'
await eval '[ "$(grep -c ^on bystander.out)" = 32 ]'
# The three share one uplink to the rest.
ip link add name site up type bridge
ip link add near up type veth peer name far
ip link set near master switch up
ip link set far master site up
for n in 1 2 3; do ip link set "port$n" master site; done
tc qdisc add dev near root tbf rate 4mbit burst 16k latency 3500ms
cat >flood.py <<'END'
import socket, time
out, began, sent = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic(), 0
while (passed := time.monotonic() - began) < 60:
    for _ in range(int(passed * 550) - sent):
        out.sendto(bytes(1000), ("198.18.0.1", 9))
        sent += 1
    time.sleep(0.005)
END
trigger on 8 python3 flood.py
deaths=$(grep -rh --include='node-*.log' 'declared dead by' /run/farm | wc -l || true)
within 30 all_up 32 || fail "30 s after the load, the farm is not whole"
try job 30 on 4 vp run -c 'for n in $(seq 32); do migrate $n & done; wait; echo done'
expect 0 'done'
[ "$deaths" = 0 ] || fail "$deaths nodes were declared dead"
! said bystander worker || fail "the bystander lost $(grep worker bystander.out)"
