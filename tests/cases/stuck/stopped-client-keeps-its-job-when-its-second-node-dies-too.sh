# A stopped client has not vanished. Its job lives on, also when every node to which it is connected is restarted meanwhile.
# Control: no node is.
# Time limit: 220 s
machines 6
start job on 5 vp run --place here -c 'echo $$; until [ -e go ]; do sleep 0.5; done; echo done'
await said job .
sleep 2
client=$(pgrep -f '^vp run --place here')
family=$(echo "$client" $(pgrep -P "$client") | tr ' ' '|')
second=$(on 5 ss -Htnp state established | sed -En "s/.* 198\.18\.0\.([0-9]):[0-9]* *users:.*pid=($family),.*/\1/p" | head -n 1)
[ -n "$second" ] || fail "set-up: the client has no second connection"
on 1 vp migrate "$(cat job.out)" $((second == 1 ? 2 : 1))
signal STOP job
for node in 5 $second; do trigger on "$node" vp cluster restart "$node" >/dev/null; done
trigger on 5 vp cluster kill 5 >/dev/null
sleep "$(either 130 5)"
signal CONT job
touch go
finish job 30
[[ $status = 0 && $output = *done ]] || fail "$seen"
