# shellcheck shell=bash disable=SC2154
# The etcd of a cluster on this machine.

store() { (cd "$VP_CLUSTER/private" && etcdctl --endpoints unix://etcd1:2379 "$@"); }

# with_store_alone COMMAND...: stops the cluster, and runs the command while only its etcd is up.
with_store_alone() {
	local n
	vp cluster down --keep
	for n in 1 2 3; do start "etcd$n" env -C "$VP_CLUSTER/private" vp cluster etcd "etcd$n.json"; done
	await store endpoint health
	"$@"
	for n in 1 2 3; do signal KILL "etcd$n"; done
	for n in 1 2 3; do await ended "etcd$n"; done
}

put_back_store() {
	local key value
	store del --prefix /vproc/
	while read -r key value; do
		[ -z "$value" ] || base64 -d <<<"$value" | store put "$key"
	done <"lib/stores/$1/store.txt"
	cp "lib/stores/$1"/node-?.toml "$VP_CLUSTER/private"
	[ ! -d "lib/stores/$1/history" ] || cp -r "lib/stores/$1/history" "$VP_CLUSTER"
}

statuses() {
	local name
	for name; do
		vp wait "$(vp jobs --json | jq "map(select(.name == \"$name\")) | min_by(.started).job")" && echo 0 || echo $?
	done
}

# upgrades_whole COMMIT: the farm that stores/record.sh left under that build starts under this one, with all that it had.
upgrades_whole() {
	cluster 3
	with_store_alone put_back_store "$1" >/dev/null
	try up 40 vp cluster up
	[ "$status" = 0 ] || fail "$seen"
	try waits 40 statuses failed killed frames unfinished retried
	expect 0 "7 143 0 137 0"
	try failures 20 vp failures --json "$(vp jobs --json | jq '.[] | select(.name == "frames").job')"
	[[ $status = 0 && $(jq -c 'map([.status, .command])' failures.out) = '[[3,"sh -c exit 3"]]' ]] || fail "$seen"
	try log 5 cat retried.log
	expect 0 "attempt 2 of sh010"
	vp count --json | jq -e '.[0] | .name == "licence" and .count == 7' >/dev/null || fail "the count is now $(vp count)"
	vp balance --json | jq -e '.[0] | .balancer == "off" and .rate == 120' >/dev/null || fail "the balancer is now $(vp balance --json)"
}

# restore_store FILE N [OPTION...]: restores that snapshot on one stopped member, as its own machine would.
restore_store() { vp cluster restore "${@:3}" "$1" "$VP_CLUSTER/private/etcd$2.json" >/dev/null; }
# restore_copy FOLDER: restores all three from a copy of one member's data folder.
restore_copy() { vp cluster restore --skip-hash-check "$1/member/snap/db" >/dev/null; }
vouch_for() {
	local n
	for n; do vp cluster vouch "$VP_CLUSTER/private/etcd$n.json"; done
}

# vouch_as_asked NAME: that member, which `start` began, says within 15 s how to vouch for it, and that is done.
vouch_as_asked() {
	within 15 grep -q 'run: vp cluster vouch' "$1.err" || fail "$1 does not say what to do: $(grep '^vp' "$1.err" | tail -n 1)"
	vp cluster vouch "$(sed -n 's/.*run: vp cluster vouch //p' "$1.err" | tail -n 1)"
}

# up_after COMMAND...: the cluster waits, names the kind of command that it needs, and starts once the operator has given that.
# Under the control it may start by itself, and so it may with $may_start set, where that depends on what a live copy caught.
up_after() {
	local advice='vp cluster vouch'
	[[ $* != *restore* ]] || advice='vp cluster restore|Restore the same file'
	try up 40 vp cluster up --timeout 10
	[[ $status != 0 || -z $CONTROL${may_start-} ]] || return 0
	[ "$status" = 1 ] && grep -qE "$advice" up.err || fail "it was to wait, and say '$advice': $seen"
	"$@"
	try up 40 vp cluster up
	[ "$status" = 0 ] || fail "$seen"
}
