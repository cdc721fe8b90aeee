# A shot whose frames stay half written until the file `go` exists, on five nodes of one core. A case reads this file itself.
vp cluster up --nodes 5 --cores 1 >/dev/null
cat >render <<'END'
#!/bin/sh
echo "$1" >>began
echo half >"out/$1"
until [ -e go ]; do sleep 0.1; done
echo rest >>"out/$1"
echo "done $1"
END
chmod +x render

clear_shot() {
	rm -rf go out comp
	mkdir out
	: >began
}
# in_foreground OPTION... COMMAND...: as `client`, with logs that are appended to. This and `submit` return once the farm is full.
in_foreground() {
	clear_shot
	start client sh -c 'exec "$@" 2>>client.err' sh vp run "$@"
	await have_begun 5
	job=$(latest)
}
# submit OPTION... COMMAND...: detached. It sets $job.
submit() {
	clear_shot
	job=$(vp run --detach "$@" </dev/null)
	await have_begun 5
}
have_begun() { [ "$(wc -l <began)" -ge "$1" ]; }
are_all_stopped() { listed "map(select(.state != \"zombie\")) | (map(.job) | unique | length) == 2 and all((.state == \"stopped\") == $1)"; }
latest() { vp ps --json | jq -e '.[] | select(.pid == .job).job'; }

# The machine of the latest attempt's script fails, with the frame that runs there, and comes back.
lose_script() {
	local node
	node=$(vp ps --pid "$(latest)" --json | jq -e '.[0].node')
	vp cluster kill "$node" >/dev/null
	vp cluster restart "$node" >/dev/null
}

# is_whole FRAMES RUNS: the job gives 0 once its frames may end, with whole pictures from so many runs.
is_whole() {
	touch go
	try shot 60 vp wait "$job"
	expect 0 ''
	[ "$(cat out/* | paste -sd' ')" = "$(printf 'half rest\n%.0s' $(seq "$1") | paste -sd' ')" ] || fail "the pictures are: $(grep . out/*)"
	[ "$(wc -l <began)" = "$2" ] || fail "$2 runs were due, and these began: $(paste -sd' ' began)"
}
