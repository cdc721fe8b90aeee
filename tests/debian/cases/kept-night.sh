# Two kept frames on machine 4, each behind a bash wrapper with a licence connection and a log, go through 30 cuts, pauses, crashes and
# restarts, and an upgrade of the whole farm to a package whose messages differ. One is Blender, and the other has bytes unsent all the time.
# Time limit in the guest: 3600 s
. /share/inside/late_writes.sh
folder /v4
cp /share/inside/scene.py .
ann blender -b --factory-startup -P scene.py -- "$FOLDER/shot.blend" 1 48
ann blender -b shot.blend -t 1 -o //clean# -f 1
on 1 python3 -uc "$(</share/inside/two-seats)" >/run/seats 2>&1 &
licences=$!
await grep -q ready /run/seats
install /dev/stdin render <<'END'
#!/bin/bash -e
exec 3<>/dev/tcp/render1/5053 4>"unsent$1"
echo "$VP_ATTEMPT" >"run$1.$SRANDOM"
for ((take = 1; take == 1 || $(cat /run/stage) != 3; take++)); do
	if [ "$1" = 1 ]; then blender -b shot.blend -t 1 -o "//takes/$take.#" -f 1; else sleep 1; fi
	echo $take >&4
	echo heartbeat >&3
	echo "take $take"
done
END
cat >shot <<'END'
need --keep=300 --retry 0 -m 500M -t fourth -r blender -i shot.blend -o takes -o unsent1 --log 1.log ./render 1 &
need --keep=300 --retry 0 -m 100M -t fourth -r blender -o unsent2 --log 2.log ./render 2 &
wait
END
listing() { FOLDER=/ on 1 vp ps --json; }
is_awaited() { listing | grep -q 'which has its frame'; }
are_attended() { [ "$(listing | jq 'map(select(.why == "it is a kept frame")) | length')" = 2 ]; }
frames_times() { for process in $(pgrep -x 'blender|render'); do cut -d' ' -f1,14,15 "/proc/$process/stat"; done; }
must_be_frozen() {
	local before
	before=$(frames_times)
	sleep 2
	[[ $before && $(frames_times) = "$before" ]] || fault "a frame has ended, or runs while it is reported dead, after $1"
}
signal_daemon() { FOLDER=/ on 4 sh -c "kill -$1 \$(systemctl show -P MainPID vpd)"; }
joins() { daemons_log | grep -c 'joined in view'; }
has_joined_again() { (($(joins) > before)); }
on_all() {
	local all=() n
	for n in $machines; do FOLDER=/ on "$n" "$@" & all+=($!); done
	wait "${all[@]}"
}
have_joined() { [ "$(FOLDER=/ on 1 vp nodes --json | jq 'map(select(.state != "down")) | length')" = 4 ]; }
# "Upgrade" in docs/operations.md.
upgrade_to() {
	local closing=() n
	for n in $machines; do cp "/share/$1" "/machines/render$n/var/tmp/new.deb"; done
	on_all dpkg --install /var/tmp/new.deb
	for n in $machines; do operator drain --reason upgrade "$n" & closing+=($!); done
	wait "${closing[@]}"
	on_all systemctl stop vpd
	${2:-}
	on_all systemctl start vpd
	await have_joined
	for n in $machines; do operator undrain "$n"; done
	await all_up
}

set_stage 0
operator count blender 2
job=$(ann vp run --detach --retry 1 --place here shot)
patience=300 await are_attended
rival=$(ann vp run --detach --retry 1 --place here -c "need -m 100M -t second -r blender bash -c 'exec 3<>/dev/tcp/render1/5053; grep -q 3 /run/stage'")
for ((fault = 0; fault < 30 && failed == 0; fault++)); do
	if ((fault == 15)); then
		before=$(FOLDER=/ on 4 vpd --version)
		upgrade_to next.deb 'must_be_frozen the-upgrade'
		[ "${before##*protocol}" != "$(FOLDER=/ on 4 vpd --version | sed 's/.*protocol//')" ] || fault 'set-up: the protocol is the same'
		await are_attended
	fi
	case $((fault % 4)) in
	0) cut_off && await is_awaited && must_be_frozen 'a cut' && plug_in ;;
	1) signal_daemon STOP && await is_awaited && must_be_frozen 'a pause' && signal_daemon CONT ;;
	2) before=$(joins) && signal_daemon KILL && await has_joined_again ;; # systemd starts it again at once.
	3) FOLDER=/ on 4 systemctl stop vpd && await is_awaited && must_be_frozen 'a stop' && FOLDER=/ on 4 systemctl start vpd ;;
	esac
	within 120 are_attended || fault "a frame has not gone on after fault $fault: $(ann vp status "$job")"
	echo "fault $fault is over at $SECONDS s"
	sleep 3
done
set_stage 3
check 'the shot' '0: ' "$(outcome ann timeout 600 vp wait "$job")"
check 'the rival' '0: ' "$(outcome ann timeout 200 vp wait "$rival")"
check 'the runs' '1 1' "$(cat run[12].* | xargs)"
check 'the licence server' 'ready out out out' "$(xargs </run/seats)"
for take in takes/*; do cmp -s "$take" clean1.bmp || fault "$take is not the clean picture"; done
for n in 1 2; do check "the bytes of frame $n" "$(sed -n 's/^take //p' $n.log | uniq | sort -nu | md5sum)" "$(md5sum <unsent$n)"; done
within 30 eval '! pgrep ^vpd-frame' || fault 'a keeper is left'
kill "$licences"
operator count --remove blender

# The way back to an earlier protocol is the one that the daemon's log gives.
override=/machines/render1/etc/systemd/system/vpd.service.d
install -Dm644 /dev/stdin $override/back.conf <<'END'
[Service]
ExecStart=
ExecStart=/usr/bin/vpd --config /etc/vproc/vpd.toml --replace-coordinators
END
FOLDER=/ on 1 systemctl daemon-reload
upgrade_to vproc.deb
rm -r $override
restart 1
