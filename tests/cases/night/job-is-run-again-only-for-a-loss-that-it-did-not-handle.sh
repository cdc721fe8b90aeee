# A daemon is stopped under one frame of each of several --retry jobs. Those that fail, or go on without looking at the frame's status,
# are run again. Those that look at it, and give 0, are not. Control: the frames finish. `stop_timeout` only makes the case shorter.
plan='--cores 16 --tag 4=gpu' machines 4
sed -i '1a stop_timeout = 4' /run/farm/198.18.0.4/private/node-4.toml
on 4 vp cluster restart 4
await all_up 4
printf '#!/bin/sh\necho >>begun\nuntil [ -e go ]; do sleep 0.2; done\n' | install /dev/stdin render
frame='need -t gpu ./render'
declare -A attempts job
shot() { # ATTEMPTS SHELL TEXT
	local name="$2 $3"
	attempts[$name]=$(either "$1" 1)
	job[$name]=$(on 1 vp run --detach --retry 1 --place here "$2" -c "echo attempt; [ \$VP_ATTEMPT = 1 ] || exit 0; $3")
}
shot 1 vsh "$frame & wait \$! || need true"
shot 1 vsh "{ $frame || need true; } & wait"
shot 1 vsh "$frame; [ \$? = 0 ] || need true"
shot 1 bash "$frame || need true"
shot 2 vsh "$frame && need true & wait"
shot 2 vsh "$frame; echo published"
shot 2 vsh "$frame | cat"
shot 2 vsh "$frame || exit 3"
shot 2 bash "$frame & wait"
shot 2 bash "$frame && need true & wait"
await eval '[ "$(wc -l <begun)" = ${#job[@]} ]'
if control; then touch go; else on 4 vp cluster stop 4; fi
for name in "${!job[@]}"; do
	try wait 40 on 1 sh -c "vp wait ${job[$name]} && grep -c '^attempt$' vp-${job[$name]}.out"
	[ "$status: $output" = "0: ${attempts[$name]}" ] || fail "$name: $seen"
done
