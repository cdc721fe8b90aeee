# shellcheck shell=bash disable=SC2154
# Takes commands from the manual as they are printed there, and runs them on a farm of three machines.

# section FILE HEADING: the text up to the next heading.
section() { sed -n "/^#\+ $2\$/,/^#/p" "manual/$1" | grep -v '^#' || fail "set-up: $1 has no section '$2'"; }
# block FILE HEADING N: the commands of its Nth indented block.
block() { section "$1" "$2" | awk -v wanted="$3" '/^    / { count += !inside; inside = 1; if (count == wanted) print; next } { inside = 0 }' | grep .; }
# step FILE HEADING N: the text of that numbered step. `quoted N` prints the Nth command of its stdin.
step() { section "$1" "$2" | grep "^$3\. "; }
quoted() { grep -o '`[^`]*`' | tr -d '`' | sed -n "$1p" | grep .; }

# as_printed MACHINES COMMANDS: runs them on all of those at once, with the sandbox's paths. Each must succeed.
as_printed() {
	local n own text
	for n in $1; do
		own=/run/farm/198.18.0.$n/private
		text=${2//\/etc\/vproc\/etcd.json/$own/etcd$n.json}
		text=${text//\/etc\/vproc/$own}
		text=${text//\/var\/lib\/vproc\/etcd/$own/etcd$n.data}
		start "step$n" on "$n" env ETCDCTL_ENDPOINTS="https://198.18.0.$n:7400" ETCDCTL_CACERT="$own/etcd.crt" \
			ETCDCTL_CERT="$own/etcd.crt" ETCDCTL_KEY="$own/etcd.key" bash -ec "${text//NODES/1 2 3}"
	done
	for n in $1; do
		finish "step$n" 60
		[ "$status" = 0 ] || fail "'$2': $seen"
	done
}

nodes_are() { on 1 vp nodes --json | jq -e "length == 3 and all($1)" >/dev/null; }

# Each step begins by saying where it is taken, and then gives its command.
upgrade_whole_farm() {
	local number text
	for ((number = 1; ; number++)); do
		text=$(step operations.md 'The whole farm at once' $number) || break
		[[ $text != *'none as down'* ]] || within 60 nodes_are '.state != "down"' || fail "the farm has not started"
		case $text in
		*'. On one machine'*) as_printed 1 "$(quoted 1 <<<"$text")" ;;
		*'. On every machine'*) as_printed '1 2 3' "$(quoted 1 <<<"$text")" ;;
		*) fail "set-up: step $number does not say where it is taken" ;;
		esac
		[[ $text != *'vp drain'* ]] || nodes_are '.why // "" | contains("upgrade")' || fail "step $number has not closed every node: $(cat step1.err)"
	done
	cmp -s bin/vpd installed/vpd || fail "set-up: no step installs the package"
}
