# A daemon was restarted under one frame of a --retry job. Later its user cancels it with `vp kill PID`, and the script's trap exits.
# The job does not come back. Control: the node is drained with a deadline. `stop_timeout` only makes the case shorter.
plan='--cores 2 --tag 4=gpu' machines 4
sed -i '1a stop_timeout = 4' /run/farm/198.18.0.4/private/node-4.toml
on 4 vp cluster restart 4
await all_up 4
job=$(on 1 vp run --detach --retry 1 --place here -c 'trap "exit 1" TERM; echo $VP_ATTEMPT >>attempts; [ $VP_ATTEMPT = 1 ] || exit
	need -t gpu sh -c ": >begun; sleep 1000"; : >lost; while sleep 0.2; do :; done')
await test -e begun
if control; then on 1 vp drain --deadline 2 4; else on 4 vp cluster stop 4; fi
await test -e lost
on 1 vp kill "$job"
try wait 30 on 1 sh -c "vp wait $job; cat attempts"
expect 0 1
