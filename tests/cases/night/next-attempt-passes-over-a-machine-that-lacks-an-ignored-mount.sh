# Machine 6 lacks the project's mount, which the farm ignores, and eight shots pass over it. Then the machine where they were submitted is lost, with their scripts.
# Each next attempt runs on one of the four that have the mount. Control: the scripts are lost on another machine.
machines 6
file_server 1 2 3 4 5
on 1 vp balance off >/dev/null
lost=$(either 4 5)
for shot in {1..8}; do
	mkdir server/$shot
	job[shot]=$(on 4 env -C files/$shot vp run --detach --retry 2 --output log \
		-c '[ $VP_ATTEMPT != 1 ] || { migrate $1; : >begun; sleep 1000; }; echo rendered' vsh "$lost")
done
await ls server/{1..8}/begun &>/dev/null
on "$lost" vp cluster kill "$lost"
for shot in {1..8}; do
	try wait 30 on 1 vp wait "${job[shot]}"
	[ "$status: $(cat server/$shot/log)" = "0: rendered" ] || fail "shot $shot gave $status: $(head -n 1 wait.err)"
done
