# A detached job was started with a ticket, and has started another. The ticket is then revoked. Neither starts a job afterwards, through
# any node. Once they have ended, the user's own job can. Control: the operator kills them.
cluster 2
victim vp cluster ticket ticket
cat >thief.sh <<'END'
unset VP_TICKET; export VP_CLUSTER=/run/cluster
[ $1 = child ] || vp run --detach --output /dev/null thief.sh child >child
: >ready-$1; until [ -e go ]; do sleep 0.1; done
for node in '' 1 2; do VP_NODE=$node vp run --detach --output /dev/null -c ": >second" 2>>refusals; done
END
job=$(VP_CLUSTER=/none VP_TICKET=ticket victim vp run --detach --output /dev/null thief.sh parent)
await test -e ready-parent -a -e ready-child
vp cluster revoke 61102 >/dev/null
! control || { vp kill -s KILL --job "$job"; vp kill -s KILL --job "$(cat child)"; }
touch go
try end 60 sh -c "vp wait $job; vp wait $(cat child); echo ended"
expect 0 ended
[ "$(vp jobs --json | jq length)" = 2 ] && [ ! -e second ] || fail "after the revocation, the ticket's job started another"
control || grep -q revoked refusals || fail "no refusal named the cause: $(cat refusals)"
for node in 1 2; do
	try own 20 victim vp run -c "migrate $node; vp run echo nested"
	expect 0 nested
done
