# On one machine with no `scratch`, a frame is parked, and the node where it waits is killed. Its file does not stay in /var/tmp.
# Nor does that of another after `vp cluster down`. Control: the jobs are killed instead.
mount -t tmpfs none /var/tmp
vp cluster up --nodes 5 --cores 1 --tag 5=gpu >/dev/null
tapes() { [ "$(find /var/tmp -name '.vp-parked-*' | wc -l)" = "$1" ]; }
has_parked() { listed "map(select(.why // \"\" | test(\"parked\"))) | length == $1"; }
frame='need -t gpu --evict park /bin/sh -c "echo $$; exec /bin/sleep 600"'
for n in 1 2 3; do
	start "job$n" env VP_NODE=$((5 - n)) vp run --priority "$n" -c "$frame"
	await said "job$n" .
done
await has_parked 2
await listed 'map(select(.node == 5)) | length == 1'
tapes 2
if control; then vp kill --job "$(cat job1.out)"; else vp cluster kill 4 >/dev/null; fi
within 30 tapes 1 || fail "after a node was killed, /var/tmp has $(ls -Am /var/tmp)"
if control; then vp kill --job "$(cat job2.out)" && await tapes 0; fi
vp cluster down >/dev/null
tapes 0 || fail "after the cluster was stopped, /var/tmp has $(ls -Am /var/tmp)"
