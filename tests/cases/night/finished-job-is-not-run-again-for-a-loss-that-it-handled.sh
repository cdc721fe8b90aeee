# A daemon is restarted under a frame. The script tries the frame again by itself, publishes the shot, and gives 0. The shot is published
# once. Control: the node is drained with a deadline. `stop_timeout` only makes the case shorter.
plan='--cores 2 --tag 4=gpu' machines 4
sed -i '1a stop_timeout = 4' /run/farm/198.18.0.4/private/node-4.toml
on 4 vp cluster restart 4
await all_up 4
job=$(on 1 vp run --allow-loss --detach --retry 1 --place here -c '[ -e begun ] || need -t gpu sh -c ": >begun; sleep 1000" || need true
	echo published >>mail')
await test -e begun
if control; then on 1 vp drain --deadline 2 4; else on 4 vp cluster stop 4; fi
try wait 40 on 1 sh -c "vp wait $job && cat mail"
expect 0 published
