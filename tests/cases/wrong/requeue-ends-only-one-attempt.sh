# One press of Requeue ends one attempt, though the link from the workstation to one node is down for a while.
# The control keeps that link.
machines 3
workstation
start job on 1 vp run -c 'need --retry 1 sh -c "echo began >>attempts; exec sleep 600" & echo $!; wait'
await test -s attempts
await said job .
start web on 9 env VP_NODE=2 vp web
await said web token
trigger drop ip saddr 198.18.0.9 ip daddr 198.18.0.2
start press on 9 python3 -c 'import sys, urllib.request; urllib.request.urlopen(sys.argv[1], b"")' \
	"$(sed "s|/?|/requeue?pid=$(cat job.out)\&|" web.out)"
within 4 ended press || true
heal
finish press 30
expect 0 ""
has_begun() { [ "$(wc -l <attempts)" -ge "$1" ]; }
await has_begun 2
! within 8 has_begun 3 || fail "the next attempt was ended too"
