# A job's ten needs succeed, and nobody lists it. Its first node then dies with all the coordinators. Its record says that ten are done,
# or else that its counts may be short, and `vp failures` then gives 1. Control: nothing fails.
vp cluster up --nodes 6 --cores 2 $(for n in {1..6}; do echo --tag $n=n$n; done) >/dev/null
seats=$(vp nodes --json | jq '.[] | select(.role == "coordinator").node')
origin=$(echo $seats | cut -d' ' -f1)
VP_NODE=$(vp nodes --json | jq '[.[] | select(.role != "coordinator").node][0]')
export VP_NODE
start shot env VP_NODE=$origin vp run --place here -c "migrate $VP_NODE; "'for k in $(seq 10); do need -t n$1 true || exit; done; echo rendered; until [ -e go ]; do sleep 0.1; done' shot $seats
await said shot rendered
trigger vp cluster kill $seats
trigger vp cluster restart $seats >/dev/null
touch go
finish shot 30
expect 0 rendered
is_listed_as() { vp jobs --json | jq -e ".[0] | $1" >/dev/null; }
if ! within 12 is_listed_as '.done == 10'; then
	! control && is_listed_as '.exact == false and (.notices | tostring | test("may be short"))' || fail "10 were done, but vp jobs gives: $(vp jobs --json)"
	try failures 10 vp failures "$(vp jobs --json | jq '.[0].job')"
	[ "$status" = 1 ] || fail "$seen"
fi
