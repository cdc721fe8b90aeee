# `vp attach` goes on with a detached job's next attempt, also when the first died with the only node of the client's machine.
# Control: it dies with another machine's node.
machines 5
victim=$(either 4 5)
job=$(on 1 vp run --detach --retry 1 -c "[ \$VP_ATTEMPT = 2 ] || { migrate $victim; touch begun; sleep 100; }; sleep 2; echo rendered")
await test -e begun
start watcher on 4 vp attach "$job"
is_attached() { on 1 vp jobs "$job" --json | jq -e '.[0].client != null' >/dev/null; }
await is_attached
on $victim vp cluster kill $victim
finish watcher 25
expect 0 rendered
