# A firewall stops the TCP of one machine of five, whose three nodes all have work. A frame that needs a licence still gets one,
# since nobody had any when the firewall was raised.
# Time limit: 120 s
machines 5 3
on 4 vp count licence 1 >/dev/null
start other on 4 vp run --place here -c 'for n in 13 14 15; do { migrate $n && echo "on $n" && sleep 1000; } & done; wait'
await eval '[ "$(grep -c ^on other.out)" = 3 ]'
trigger drop ip saddr 198.18.0.5 ip protocol tcp
start first_listing on 4 vp ps
sleep 15
try shot 20 on 4 vp run --place here -c 'need -r licence echo rendered'
expect 0 rendered
