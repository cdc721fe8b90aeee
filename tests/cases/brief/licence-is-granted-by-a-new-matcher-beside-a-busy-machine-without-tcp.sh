# A firewall stops the TCP of one machine of five, whose three nodes all have work. Then each coordinator is restarted in turn. A frame that needs
# a licence still gets one, since nobody has any. Control: there is no firewall.
# Time limit: 150 s
machines 5 3
on 4 vp count licence 1 >/dev/null
start other on 4 vp run --place here -c 'for n in 13 14 15; do { migrate $n && echo "on $n" && sleep 1000; } & done; wait'
await eval '[ "$(grep -c ^on other.out)" = 3 ]'
trigger drop ip saddr 198.18.0.5 ip protocol tcp
start first_listing on 4 vp ps
sleep 15
for seat in $(on 4 vp nodes --json | jq '.[] | select(.role == "coordinator").node'); do
	on $(((seat + 2) / 3)) vp cluster kill "$seat"
	on $(((seat + 2) / 3)) vp cluster restart --no-wait "$seat"
	sleep 7
done
try shot 20 on 4 vp run --place here -c 'need -r licence echo rendered'
expect 0 rendered
