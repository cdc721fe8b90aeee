# With every node up, a long listing that is held up for 25 s by a slow link is still given. Control: the link is fast.
# Time limit: 150 s
machines 4
start job on 4 vp run --place here -c 'i=0; while [ $((i += 1)) -le 20000 ]; do sleep 1000.$1 & done; echo begun; wait' vsh "$(printf %0200d 0)"
await said job begun
slow_down() {
	on 4 tc qdisc add dev eth0 root handle 1: htb
	on 4 tc class add dev eth0 parent 1: classid 1:1 htb rate 800kbit
	on 4 tc qdisc add dev eth0 parent 1:1 bfifo limit 70000
	on 4 tc filter add dev eth0 parent 1: protocol ip u32 match ip protocol 6 0xff flowid 1:1
}
trigger slow_down
start listing on 1 vp ps
control || ! within 25 ended listing || { finish listing 0; fail "$seen"; }
trigger on 4 tc class change dev eth0 parent 1: classid 1:1 htb rate 1gbit
finish listing 60
all_up 4 || fail "set-up: a node is not up"
[[ $status = 0 && $(wc -l <listing.out) = 20002 ]] || fail "$seen"
