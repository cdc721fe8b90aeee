# A detached job was started with a ticket, which is then revoked. That job starts no other afterwards. Control: the operator kills it.
cluster 2
victim vp cluster ticket ticket
job=$(VP_CLUSTER=/none VP_TICKET=ticket victim vp run --detach --output /dev/null -c '
	: >ready; until [ -e go ]; do sleep 0.1; done
	unset VP_TICKET; VP_CLUSTER=/run/cluster vp run --detach --output /dev/null -c ": >second"')
await test -e ready
vp cluster revoke 61102 >/dev/null
! control || vp kill -s KILL --job "$job"
touch go
! within 8 test -e second || fail "after the revocation, the ticket's job started another"
