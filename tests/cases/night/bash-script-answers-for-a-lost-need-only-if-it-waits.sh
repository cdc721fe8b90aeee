# Several bash scripts each lose a need. Those that ask for its status, sooner or later, give their own. Those that never do, do not give 0,
# and one with --retry is run again. Control: no node fails.
vp cluster up --nodes 5 --cores 16 --tag 5=far --transient 5 >/dev/null
export VP_NODE=1
printf '#!/bin/sh\necho >>begun\nuntil [ -e go ]; do sleep 0.1; done\n' | install /dev/stdin render
frame='need -t far ./render' pause='until [ -e go ]; do sleep 0.1; done'
declare -A wanted job
shot() { # STATUS TEXT
	wanted[$2]=$(either "$1" 0)
	job[$2]=$(vp run --detach --place here bash -c "$2")
}
shot 0 "$frame || true"
shot 0 "$frame | cat; true"
shot 0 "$frame & wait \$! || true"
shot 0 "$frame & $pause; wait \$! || true"
shot 0 "$frame & $pause; wait"
shot 0 "$frame & $pause; kill \$!; true"
shot 0 "{ $frame || true; } & $pause"
shot 1 "$frame & $pause"
shot 1 "$frame && true & $pause"
shot 1 "$frame & $pause; exec /bin/true"
retried=$(vp run --detach --place here --retry 1 --output attempts bash -c "echo \$VP_ATTEMPT; exec 2>&-; [ -e go ] || $frame & $pause")
await eval '[[ -e begun && $(wc -l <begun) -gt ${#job[@]} ]]'
trigger vp cluster kill 5
trigger await eval 'vp nodes --json | jq -e "any(.state == \"down\")" >/dev/null'
await listed 'all(.state != "zombie")'
touch go
for text in "${!job[@]}"; do
	try wait 30 vp wait "${job[$text]}"
	[ "$status" = "${wanted[$text]}" ] || fail "$text: $seen"
done
try wait 30 sh -c "vp wait $retried && cat attempts"
expect 0 "$(either '1 2' 1)"
