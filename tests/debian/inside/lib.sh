# The words that cases are written in. A case runs as root on the file server, which is the guest itself.
export PATH=/share/inside:/usr/sbin:/usr/bin LANG=C.UTF-8
machines='1 2 3 4'
# Every machine has /v4 and /v3 with default options, and /v3-uncached with lookupcache=none. The server has them under /export.
mounts=${mounts:-/v4 /v3-uncached}
failed=0

fault() { echo "FAULT: $*"; failed=1; }

# check WHAT WANTED SEEN
check() { if [ "$2" = "$3" ]; then echo "ok: $1: $3"; else fault "$1: wanted '$2', saw '$3'"; fi; }

# within SECONDS COMMAND...: whether the command comes true in time. With `await`, it is set-up, and must.
within() {
	local end=$((SECONDS + $1))
	until "${@:2}"; do
		((SECONDS < end)) || return 1
		sleep 0.5
	done
}
await() { within "${patience:-120}" "$@" || { fault "set-up: never true: $*"; exit 1; }; }

# folder MOUNT: makes a new folder of ann's, enters it on the server, and makes it the one where `ann` works.
folder() {
	cd "$(mktemp -d "/export$1/case.XXXX")" || exit
	chown ann: . && chmod 755 .
	export FOLDER=${PWD#/export}
}

# ann COMMAND...: as an ordinary user on machine 1.
ann() { on 1 setpriv --reuid ann --regid ann --init-groups env HOME=/home/ann "$@"; }

# outcome COMMAND...: prints "STATUS: LINES OF STDOUT".
outcome() {
	local text
	text=$("$@")
	echo "$?: ${text//$'\n'/ }"
}

# like_linux WHAT: on each mount, the script on stdin gives the same as a job as it gives on one machine.
like_linux() {
	local text mount wanted
	text=$(cat)
	for mount in $mounts; do
		folder "$mount" && install /dev/stdin script <<<"$text"
		wanted=$(outcome ann env PATH="/usr/local/lib/plain:$PATH" timeout 200 ./script)
		folder "$mount" && install /dev/stdin script <<<"$text"
		check "$1, on $mount" "$wanted" "$(outcome ann timeout -k 10 200 vp run ./script)"
	done
}

# on_nfs OUTPUT [SHELL...]: on each mount, the script on stdin prints OUTPUT on one machine, and as a job.
# With SHELLs it is run by each, and has the words of tests/cases/lib/changes. tests/cases has this word too.
on_nfs() {
	local text mount shell way shells=("${@:2}")
	text=$(cat)
	for mount in $mounts; do
		for shell in "${shells[@]:-}"; do
			for way in "env PATH=/usr/local/lib/plain:$PATH" 'vp run'; do
				folder "$mount" && install /share/inside/changes .
				install /dev/stdin script <<<"${shell:+#!/bin/$shell$'\n'. ./changes$'\n'}$text"
				# shellcheck disable=SC2086 # The way is several words.
				check "by ${way%% *}, on $mount${shell:+, in $shell}" "0: $1" "$(outcome ann timeout -k 10 200 $way ./script)"
			done
		done
	done
}

all_up() { [ "$(FOLDER=/ on 1 vp nodes | grep -cw up)" = 4 ]; }

# begin COMMAND...: starts a job of ann's whose first line is a PID, and sets $pid. Its input ends at `finish`,
# which sets $ended to "STATUS: THE OTHER LINES".
begin() {
	work=$(mktemp -d)
	mkfifo "$work/in"
	ann timeout -k 10 "${patience:-200}" env --default-signal sh -c 'echo $$ >~/client; exec vp run "$@"' - "$@" <"$work/in" >"$work/out" &
	client=$!
	exec {input}>"$work/in"
	await grep -q . "$work/out"
	read -r pid <"$work/out"
}
ctrl_c() { FOLDER=/ on 1 kill -INT "$(cat /machines/render1/home/ann/client)"; }
finish() {
	exec {input}>&-
	wait "$client"
	ended="$?: $(sed 1d "$work/out" | paste -sd' ')"
}

# stall [N]: the file server stops answering, every machine or only that one.
stall() {
	nft "add table inet stall; add chain inet stall in { type filter hook input priority 0; }
		add rule inet stall in ${1:+ip saddr 198.18.0.$1} tcp dport 2049 drop"
}
unstall() {
	local n
	nft flush ruleset
	for n in $machines; do FOLDER=/ on "$n" stat -f /v4 /v3-uncached >/dev/null; done
}

# with_cgroup N: names a cgroup in that machine's vpd.toml, until the case ends.
with_cgroup() {
	local etc=/machines/render$1/etc
	sed -i '1i cgroup = "/sys/fs/cgroup/system.slice/vpd.service"' "$etc/vproc/vpd.toml"
	# shellcheck disable=SC2064 # The values of now are meant.
	trap "unstall; sed -i /^cgroup/d $etc/vproc/vpd.toml; restart $1" EXIT
	restart "$1"
}
restart() { FOLDER=/ on "$1" sh -c 'systemctl daemon-reload && systemctl restart vpd' && await all_up; }
