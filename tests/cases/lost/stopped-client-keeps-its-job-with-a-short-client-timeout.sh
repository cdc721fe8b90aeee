# A stopped client has not vanished, however short `client_timeout` is. Its job lives on when its node is lost, and then
# the other node to which it is connected falls silent. Control: the nodes live.
vp() {
	command vp "$@" || return
	[ "${2:-}" != plan ] || find /run/farm -name '*.toml' -exec sed -i '1i client_timeout = 20' {} +
}
machines 6
workstation
start job on 9 env VP_NODE=6 vp run --place here -c 'echo $$; until [ -e go ]; do sleep 0.5; done; echo done'
await said job .
client=$(pgrep -f '^vp run --place here')
find_second() {
	second=$(on 9 ss -Htn state established | sed -En 's/.* 198\.18\.0\.([1-5]):[0-9]* *$/\1/p' | head -n 1)
	[ -n "$second" ]
}
await find_second
on 1 vp migrate "$(cat job.out)" $((second == 1 ? 2 : 1))
set +m
kill -STOP "$client"
trigger on 6 vp cluster kill 6 >/dev/null
sleep "$(either 12 1)"
trigger on "$second" vp cluster pause "$second" >/dev/null
sleep "$(either 28 1)"
kill -CONT "$client"
touch go
finish job 20
[[ $status = 0 && $output = *done ]] || fail "$seen"
