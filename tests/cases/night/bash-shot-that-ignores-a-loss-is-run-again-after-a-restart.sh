# A --retry shot in bash never looks at its frame's status. A daemon is restarted under the frame. The job is run again.
# Control: no daemon is stopped. `stop_timeout` only makes the case shorter.
plan='--cores 16 --tag 4=gpu' machines 4
sed -i '1a stop_timeout = 4' /run/farm/198.18.0.4/private/node-4.toml
on 4 vp cluster restart 4
await all_up 4
printf '#!/bin/sh\necho >>begun\nuntil [ -e go ]; do sleep 0.2; done\n: >"$picture"\n' | install /dev/stdin render
jobs=() texts=()
shot() { # SHELL TEXT
	texts+=("$*")
	jobs+=("$(on 1 env picture=picture${#jobs[@]} vp run --detach --retry 1 --place here "$1" -c "$2")")
}
shot bash 'need -t gpu ./render; echo done'
shot bash 'seq 1 | xargs -P8 -n1 need -t gpu ./render; echo done'
shot bash 'set -m; need -t gpu ./render & wait'
await eval '[ "$(wc -l <begun)" = ${#jobs[@]} ]'
trigger on 4 vp cluster stop 4
trigger await eval '! pgrep -f "vpd.*node-4.toml" >/dev/null'
trigger on 4 vp cluster restart 4
touch go
wrong=
for n in "${!jobs[@]}"; do
	try wait 30 on 1 vp wait "${jobs[n]}"
	[[ $status = 0 && -e picture$n ]] || wrong+=" [${texts[n]}] gave $status;"
done
[ -z "$wrong" ] || fail "with no picture,$wrong"
