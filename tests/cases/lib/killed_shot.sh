# For the cases in which a shot is killed while its frame's mount stalls. A case reads this file itself, and stalls the mount "view$slow".
. lib/served_by_network.sh

farm_for_shot() {
	plan='--cores 1 --tag 4-5=render' machines 5
	caching='' file_server 1 2 3 4 5
	write_renderer
}

# Otherwise the renderer stops half way in any first attempt.
let_renderer_finish_once_again_exists() { sed -i 's/os.environ.* else/not os.path.exists("again") else/' server/render; }

# begin_shot WORD...: sets `job`, and `slow` to the node on which its frame has begun.
begin_shot() {
	job=$(on 1 env -C files vp run --detach "$@")
	await test -e server/begun
	slow=$(frames_node)
}

kill_shot() {
	try kill 10 on 1 sh -c "vp kill -s KILL --job $job; vp wait $job"
	expect 137 ''
	on 1 vp drain "$slow" >/dev/null
}

# For a second shot that was started as `again`.
wake_mount_and_judge_picture() {
	within 10 ended again || true
	signal CONT "view$slow"
	finish again 30
	sleep 2
	expect_or_failure '' "job $job"
	[ "$status" != 0 ] || is_picture_whole || fail "the job gave 0, and its picture is '$(paste -sd' ' server/1.exr)'"
}
