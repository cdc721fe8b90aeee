# Many scripts each lose a need. Whatever they do about it, none gives 0, and one with --retry is run again. With --allow-loss each gives
# its own status, and is run once. Control: no node fails.
vp cluster up --nodes 5 --cores 100 --tag 5=far --transient 5 >/dev/null
export VP_NODE=1
printf '#!/bin/sh\necho >>begun\nuntil [ -e go ]; do sleep 2; done\n' | install /dev/stdin render
frame='need -t far ./render' pause='until [ -e go ]; do sleep 0.5; done'
declare -A wanted job
shot() { # SHELL TEXT
	wanted[$*]=$(either 1 0) wanted[--allow-loss $*]=0
	job[$*]=$(vp run --detach --place here "$1" -c "$2")
	job[--allow-loss $*]=$(vp run --detach --place here --allow-loss "$1" -c "$2")
}
for text in "$frame || true" "$frame | cat; true" "$frame & wait \$! || true" "$frame & $pause; wait \$! || true" "$frame & $pause; wait" \
	"$frame & $pause; kill -0 \$!; true" "{ $frame || true; } & $pause" "$frame & $pause" "$frame && true & $pause" \
	"$frame & $pause; exec /bin/true" "said=\$($frame) || true" "cat <($frame) <(true); $pause" "exec 3< <($frame); $pause" \
	"$frame & disown; $pause" "$frame | cat & disown; $pause" "$frame & exec bash -c '$pause'"; do
	shot bash "$text"
done
for shell in vsh bash; do
	for text in "timeout 3600 $frame || true" "timeout 3600 $frame & $pause; wait" "{ timeout 3600 $frame || true; } &" \
		"timeout 3600 $frame & $pause" "timeout 3600 timeout 3600 $frame &" "need --retry 0 -t far ./render & wait" \
		"need --retry 0 -t far ./render &"; do
		shot "$shell" "$text"
	done
done
twice="echo \$VP_ATTEMPT; exec 2>&-; [ -e go ] || $frame & $pause; wait"
retried=$(vp run --detach --place here --retry 1 --output retried bash -c "$twice")
allowed=$(vp run --detach --place here --retry 1 --allow-loss --output allowed bash -c "$twice")
await eval '[[ -e begun && $(wc -l <begun) -ge $((${#job[@]} + 2)) ]]'
trigger vp cluster kill 5
trigger await listed 'all(.state != "zombie" and .node != 5)'
touch go
for text in "${!job[@]}"; do
	try wait 30 vp wait "${job[$text]}"
	[ "$status" = "${wanted[$text]}" ] || fail "$text: $seen"
	[ "$status" = 0 ] || grep -q -- --allow-loss wait.err || fail "$text does not say why it failed: $seen"
done
try wait 30 sh -c "vp wait $retried && vp wait $allowed && cat retried allowed"
expect 0 "$(either '1 2 1' '1 1')"
