# A `vp run` that leaves a slow node, while its user's records are changing too fast for another to take it, keeps its job.
cluster 5
start shot env VP_NODE=1 vp run -c 'migrate 2; echo begun; until [ -e /mnt/go ]; do sleep 0.2; done; echo done'
await said shot begun

export VP_NODE=2
for n in {1..8}; do large[n]="LARGE$n=$(openssl rand 90000 | base64 -w0)"; done
job=$(env "${large[@]}" vp run --detach --output /dev/null --retry 1 sleep 1000)
# An operator's changes count, but are never refused. Each of these takes most of a second to be forgotten.
rewrite() { seq 16 | xargs -P 16 -n 1 vp limit "$job" --cores >/dev/null; }
is_refused() {
	rewrite
	[[ $(vp run --detach --output /dev/null -c : 2>&1) = *"changing faster"* ]]
}
trigger within 120 is_refused || fail "set-up: the user was never refused"
trigger rewrite
vp cluster pause 1
sleep 2.4 # The client leaves a node that has been silent for 2 s.
vp cluster resume 1
sleep 7 # The client tries five nodes a second.
touch go
finish shot 60
expect 0 "begun done"
