# Several bash scripts each lose a need that is not in their table of jobs. Those that disowned it and never ask after it do not give 0.
# Those that had it in a substitution, or probe for it, give their own status. Control: no node fails.
vp cluster up --nodes 5 --cores 16 --tag 5=far --transient 5 >/dev/null
export VP_NODE=1
printf '#!/bin/sh\necho >>begun\nuntil [ -e go ]; do sleep 0.1; done\n' | install /dev/stdin render
frame='need -t far ./render' pause='until [ -e go ]; do sleep 0.1; done'
declare -A wanted job
shot() { # STATUS TEXT
	wanted[$2]=$(either "$1" 0)
	job[$2]=$(vp run --detach --place here bash -c "$2")
}
shot 0 "said=\$($frame) || true"
shot 0 "trap : DEBUG CHLD; said=\$($frame) || true"
shot 0 "cat <($frame) <(true); $pause"
shot 0 "while read -r line; do :; done < <($frame); $pause"
shot 0 "exec 3< <($frame); cat <(true); said=\$(echo); $pause"
shot 0 "shopt -s lastpipe; $frame | { said=\$(cat); $pause; }"
shot 0 "$frame & disown; $pause; while kill -0 \$!; do sleep 0.1; done"
shot 1 "$frame & disown; $pause"
shot 1 "$frame & disown -a; $pause"
shot 1 "$frame | cat & disown; $pause"
shot 1 "$frame & exec bash -c '$pause'"
await eval '[[ -e begun && $(wc -l <begun) -ge ${#job[@]} ]]'
trigger vp cluster kill 5
trigger await eval 'vp nodes --json | jq -e "any(.state == \"down\")" >/dev/null'
trigger await listed 'all(.state != "zombie" and .node != 5)'
touch go
for text in "${!job[@]}"; do
	try wait 30 vp wait "${job[$text]}"
	[ "$status" = "${wanted[$text]}" ] || fail "$text: $seen"
done
