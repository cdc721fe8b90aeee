# Several scripts each lose a need that runs under `timeout`. Those that ask for its status, or kill it, give their own.
# Those that never do, do not give 0. Control: no node fails.
vp cluster up --nodes 5 --cores 16 --tag 5=far --transient 5 >/dev/null
export VP_NODE=1
printf '#!/bin/sh\necho >>begun\nuntil [ -e go ]; do sleep 0.1; done\n' | install /dev/stdin render
frame='timeout 3600 need -t far ./render' pause='until [ -e go ]; do sleep 0.1; done'
declare -A wanted job
shot() { # STATUS TEXT
	for shell in vsh bash; do
		wanted[$shell $2]=$(either "$1" 0)
		job[$shell $2]=$(vp run --detach --place here "$shell" -c "$2")
	done
}
shot 0 "$frame || true"
shot 0 "$frame & $pause; wait"
shot 0 "$frame & $pause; kill \$!; true"
shot 0 "{ $frame || true; } &"
shot 1 "$frame & $pause"
shot 1 "timeout 3600 $frame &"
await eval '[[ -e begun && $(wc -l <begun) -ge ${#job[@]} ]]'
trigger vp cluster kill 5
trigger await listed 'all(.state != "zombie" and .node != 5 and (.command | startswith("timeout") | not))'
touch go
for text in "${!job[@]}"; do
	try wait 30 vp wait "${job[$text]}"
	[ "$status" = "${wanted[$text]}" ] || fail "$text: $seen"
done
