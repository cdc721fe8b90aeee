# A firewall stops the UDP that is sent to a coordinator's machine, which has three nodes. They do not take its seat in turn:
# a job that never used that machine is listed, and Ctrl-C gives its prompt back.
# Time limit: 150 s
machines 5 3
sleep 7
start shot on 4 vp run --place here -c 'for n in 5 8 14; do { migrate $n && echo "on $n" && sleep 1000; } & done; wait'
await eval '[ "$(grep -c ^on shot.out)" = 3 ]'
seat=$(on 4 vp nodes --json | jq '[.[] | select(.role == "coordinator").node] | first')
((seat <= 3)) || fail "set-up: the first machine has no coordinator"
# The coordinator's port is blocked first, so that its neighbours still look well when it loses its seat.
port=$(on 4 vp nodes --json | jq -r ".[] | select(.node == $seat).address" | sed 's/.*://')
trigger drop ip daddr 198.18.0.1 udp dport "$port"
sleep 4
trigger drop ip daddr 198.18.0.1 ip protocol udp
sleep 25
views() { grep -c ' members, coordinators' /run/farm/*.4/private/logs/node-10.log; }
before=$(views)
try listing 25 on 4 vp ps --json
[ "$status" = 0 ] || fail "$seen"
signal INT shot
finish shot 10
[ "$status" = 130 ] || fail "$seen"
sleep 8
(($(views) == before)) || fail "views keep changing: $(grep ' members, coordinators' /run/farm/*.4/private/logs/node-10.log | tail -n 4)"
