# The words of the cases about late writes. A shot's first attempts are on machine 4, and stop half way: see half_frame.c.
whole='table: full first rows last rows'
[ -e /export/v4/half_frame ] || gcc -O1 -o /export/v4/half_frame /share/inside/half_frame.c
for n in $machines; do install /export/v4/half_frame "/machines/render$n/usr/local/bin"; done
PATH_OF_JOBS=/usr/local/bin:/usr/bin

# No timer sends a frame's bytes before the cut. With delegations, a retry would wait 90 s for the server to give up on the lost client.
settings=$(sysctl vm.dirty_expire_centisecs fs.leases-enable)
sysctl -qw vm.dirty_expire_centisecs=60000 fs.leases-enable=0
trap 'plug_in; unstall; sysctl -qp - <<<"$settings"; pkill -KILL -x "awaits."; await all_up' EXIT

cut_off() { ip link set port4 nomaster; }
plug_in() { ip link set port4 master switch; }
operator() { FOLDER=/ on 1 vp "$@" >/dev/null; }
has_gate() { FOLDER=/ on 4 nft list tables | grep -q vproc; }
# set_stage DIGIT [MACHINES]
set_stage() { for n in ${2:-$machines}; do echo "$1" 1<>"/proc/$(<"/run/render$n.pid")/root/run/stage"; done; }
are_at() { [ "$(pgrep -cx "awaits$1")" = "$2" ]; }
daemons_log() { FOLDER=/ on 4 journalctl -u vpd -o cat; }
as_ann_on() { FOLDER=/ on "$1" setpriv --reuid ann --regid ann --init-groups env PATH=$PATH_OF_JOBS "${@:2}"; }

# prepare FORM...: sets $pictures, with one for each form on each mount. A picture is the file p in a folder that is named for its form.
prepare() {
	local mount form
	pictures=() others=0
	set_stage 0
	for mount in $mounts; do
		folder "$mount"
		for form; do
			mkdir "$form"
			[[ ! $form =~ ^(checkpoint|tile|linked|late-.*)$ ]] || echo yesterday >"$form/p"
			[ "$form" != log ] || echo before >log/p
			[ "$form" != linked ] || ln linked/p linked/second
			pictures+=("$FOLDER/$form/p")
		done
		chown -R ann: .
	done
	install /dev/stdin render <<-'END'
		#!/bin/bash
		age=new
		[ "$HOSTNAME" != render4 ] || age=old
		for picture; do
			form=${picture%/p} form=${form##*/}
			case $form in
			stdout) half_frame $form $picture $age >$picture & ;;
			locked) LOCK=$([[ $picture != /v4/* ]] || echo 1); env ${LOCK:+LOCK=1} half_frame $form $picture $age & ;;
			*) half_frame $form $picture $age & ;;
			esac
			frames+=($!)
		done
		for frame in "${frames[@]}"; do wait $frame || exit; done
	END
}

# begin_shot [OPTION...]: of its need. It returns when its frames, and the $others, have written half. Most of that is unsent.
begin_shot() {
	local picture sent=() unsent=()
	operator drain 2 && operator drain 3
	patience=600 begin --place here -c "echo \$\$; PATH=$PATH_OF_JOBS; need -t far --retry 2 $* ./render ${pictures[*]}"
	await are_at 1 $((others + ${#pictures[@]}))
	operator undrain 2 && operator undrain 3
	await has_gate
	sleep 5 # For the kernel's flusher to rest again: see half_frame.c.
	set_stage 1
	await are_at '[23]' $((others + ${#pictures[@]}))
	# The kernel may send some at any time. vproc sends each write to stdout or a log at once.
	for picture in "${pictures[@]}"; do
		[[ ! $picture =~ /(synced|stdout|log|late-.*)/p$ ]] || continue
		if grep -qs none "/export$picture"*; then sent+=("$picture"); else unsent+=("$picture"); fi
	done
	echo "sent before the fault: ${sent[*]}"
	((${#sent[@]} <= ${#unsent[@]})) || fault 'set-up: most pictures have been sent already'
}

finish_shot() {
	finish
	check 'the shot' '0: ' "$ended"
}

text_of() { tr -d '\0' <"/export$1" | head -c 60 | xargs; }

# Whatever machine 4 still has is given the time to land.
judge_after_return() {
	local picture wanted
	await all_up
	within 60 eval '! has_gate' || fault 'the machine stays fenced'
	for mount in $mounts; do FOLDER=/ on 4 sync -f "$mount"; done
	unstall
	for picture in "${pictures[@]}"; do
		case $picture in
		*/tile/p) wanted="$whole living" ;;
		*/log/p) wanted='before retry living' ;;
		*/linked/p) wanted=$whole picture=${picture%p}second ;;
		*) wanted=$whole ;;
		esac
		check "$picture" "$wanted" "$(text_of "$picture")"
	done
}

# artist NAME FORM: before the shot, a program outside vproc on machine 4, with the file $artists/NAME. `end_artist NAME` sets $outcome.
declare -A artist_of
artist() {
	artists=${pictures[0]%/*/p}
	as_ann_on 4 sh -c '"$@"; exit' - half_frame "$2" "$artists/$1" old &
	artist_of[$1]=$!
	((++others))
}
end_artist() {
	set_stage 3
	wait "${artist_of[$1]}"
	outcome="$?: $(text_of "$artists/$1")"
}
