# A firewall stops the TCP of one machine of five, which has three idle nodes. No more than one is shown as down, listings
# work, and all are up again once the firewall is mended.
# Time limit: 120 s
machines 5 3
start shot on 4 vp run --place here -c 'for n in 2 5 8; do { migrate $n && sleep 1000; } & done; echo started; wait'
await said shot started
trigger drop ip saddr 198.18.0.5 ip protocol tcp
start first_listing on 4 vp ps
sleep 15
try nodes 10 on 4 vp nodes --json
[ "$status" = 0 ] && jq -e 'map(select(.state == "down")) | length <= 1' nodes.out >/dev/null ||
	fail "$(jq -c 'map(.state)' nodes.out)"
try listing 25 on 4 vp ps --json
[ "$status" = 0 ] || fail "$seen"
heal
await all_up 15
