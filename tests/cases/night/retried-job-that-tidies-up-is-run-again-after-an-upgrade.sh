# In an upgrade of the whole farm, the daemons are stopped in turn. A detached job with a --retry left is run again afterwards, also if
# its script tidies up with `trap 'kill 0' EXIT`. Control: it has no trap. `stop_timeout` only makes the case shorter.
plan='--cores 2 --tag 3-4=gpu' machines 4
for n in 3 4; do
	sed -i '1a stop_timeout = 4' /run/farm/198.18.0.$n/private/node-$n.toml
	on $n vp cluster restart $n
done
await all_up 4
mkdir begun out
cat >shot.sh <<'END'
for f in 1 2 3 4; do
	need -t gpu -o out/$f sh -c "touch begun/$f; [ -e upgraded ] || sleep 1000; touch out/$f" &
done
wait
END
trigger sed -i "1i trap 'kill 0' EXIT" shot.sh
job=$(on 1 vp run --detach --retry 2 shot.sh)
await ls begun/{1,2,3,4} &>/dev/null
has_stopped() { ! on "$1" vp cluster status --json | jq -e '.[] | select(.node).pid' >/dev/null; }
for n in 4 3 2 1; do
	on $n vp cluster stop $n
	await has_stopped $n
done
for n in 1 2 3 4; do await has_stopped $n; done
touch upgraded
for n in 1 2 3 4; do start up$n on $n vp cluster up; done
await all_up 4 2>/dev/null
try wait 30 on 1 vp wait "$job"
[ "$(echo out/*)" = "out/1 out/2 out/3 out/4" ] || fail "$(find out -type f | wc -l) frames of 4 were rendered, and $seen"
