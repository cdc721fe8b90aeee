# Two of eight machines are behind a link whose round trip is 0.7 s. Two others then fail together, and their workers are reported
# within 10 s. In the control the link is fast.
# Time limit: 150 s
machines 8
ip link add name site up type bridge
ip link add port9 up type veth peer name outlet
ip link set outlet master site up
far_away "$(either 350 0)"
start job on 1 vp run --place here -c '
	for n in 7 8; do { migrate $n && echo "on $n" && sleep 1000; } & done
	wait -n; echo "lost: $WAIT_REASON"; kill 0'
await eval '[ "$(grep -c ^on job.out)" = 2 ]'
for n in 4 5; do ip link set "port$n" master site; done
sleep 6
! said job lost || fail "set-up: $(cat job.out)"
began=$SECONDS
unplug 7
unplug 8
within 60 said job lost || fail "no loss has been reported after 60 s"
((SECONDS - began <= 11)) || fail "the loss was reported after $((SECONDS - began)) s"
