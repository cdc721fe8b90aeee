# The node of a job's client pauses for less than its lease, and meanwhile another client attaches. No line goes to both. Control: no pause.
cluster 6
read -r old new < <(vp nodes --json | jq -r '[.[] | select(.role != "coordinator").node] | join(" ")' | cut -d' ' -f1,2)
start first env VP_NODE="$old" vp run --place here -c "migrate $new"'; k=0; until [ -e stop ]; do echo $((k += 1)); sleep 0.02; done'
await said first '^20$'
vp cluster degrade --delay 150 "$old"
sleep 1
trigger vp cluster pause "$old"
sleep 1.1
start second env VP_NODE="$new" vp attach "$(VP_NODE=$new vp jobs --json | jq '.[0].job')"
sleep 0.6
trigger vp cluster resume "$old"
await said second .
touch stop
finish first 30
finish second 30
[ "$status" = 0 ] || fail "$seen"
twice=$(sort first.out second.out | uniq -d | wc -l)
[ "$twice" = 0 ] || fail "$twice lines went to both clients"
