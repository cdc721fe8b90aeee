# A function passes over its frame's status, though its own is tested. A daemon is restarted under the frame. The job is run again.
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
shot vsh 'main() { need -t gpu ./render; echo done; }; main || exit 1'
shot vsh '{ need -t gpu ./render; echo done; } && echo published'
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
