# kept_night FAULTS: two kept frames, each Blender behind a bash wrapper with a licence connection and a log on the file server, go through
# so many cuts, pauses, crashes and restarts, and half way through an upgrade of the whole farm. Neither begins twice or runs while it is
# reported dead, a third frame is never given one of their two seats, and every picture is that of a clean render.
# Nothing else runs on their machines, so no neighbour could excuse a restart. A case reads this file itself.
. lib/served_by_network.sh
. lib/kept.sh

are_both_attended() { on 1 vp ps --json | jq -e 'map(select(.why == "it is a kept frame")) | length == 2' >/dev/null; }
# Of the frames on machine N, or on any.
frames_processor_time() {
	local process
	for process in $(pgrep ${1:+--ns "${pid_of[machine$1]}" --nslist uts} -x 'blender|render'); do cut -d' ' -f1,14,15 "/proc/$process/stat"; done
}
must_be_frozen() {
	local before
	before=$(frames_processor_time "$@")
	sleep 0.5
	[[ $before && $(frames_processor_time "$@") = "$before" ]] || fail "a frame has ended, or runs while it is reported dead"
}

kept_night() {
	local fault job n take
	declared='--exact fuse --exact overlay' plan='--cores 1 --tag 3-5=render --tag 4-5=far' machines 5
	caching=actimeo=0 networked_file_server 1 2 3 4 5
	ask='on 1'
	start licences on 1 lib/two-seats
	await said licences ready
	blender -b --factory-startup --python-expr 'import bpy
scene = bpy.context.scene
scene.render.engine, scene.render.image_settings.file_format = "CYCLES", "BMP"
scene.render.resolution_x = scene.render.resolution_y = 96
scene.cycles.samples, scene.cycles.use_denoising = 128, False
bpy.ops.wm.save_as_mainfile(filepath="/mnt/server/shot.blend")' >/dev/null
	blender -b server/shot.blend -t 1 -o /mnt/clean# -f 1 >/dev/null
	install /dev/stdin server/render <<-'END'
		#!/bin/bash -e
		exec 3<>/dev/tcp/198.18.0.1/5053
		echo "$VP_ATTEMPT" >>"/mnt/$1.runs"
		for ((take = 1; take == 1 || $(ls /mnt | grep -c ^dawn) == 0; take++)); do
			blender -b shot.blend -t 1 -o "//takes$1/$take.#" -f 1
			echo heartbeat >&3
		done
	END
	cat >server/shot <<-'END'
		for f in 1 2; do need --keep=300 --retry 0 -t far -r blender -i shot.blend -o takes$f --log $f.log ./render $f & done
		wait
	END
	on 1 vp count blender 2 >/dev/null
	job=$(on 1 env -C files vp run --detach --retry 1 --place here shot)
	await test -e 1.runs -a -e 2.runs
	rival=$(on 1 vp run --detach --retry 1 --place here -c 'need -t render -r blender bash -c "exec 3<>/dev/tcp/198.18.0.1/5053; test -e dawn"')

	for ((fault = 0; fault < $1; fault++)); do
		n=$((4 + fault / 4 % 2))
		if ((fault == $1 / 2)); then
			while_stopped=must_be_frozen upgrade_farm 5
			within 60 are_both_attended || fail "a frame has not gone on after the upgrade: $(on 1 vp status "$job")"
		fi
		case $((fault % 4)) in
		0) unplug $n ;;
		1) on $n vp cluster pause $n ;;
		2) kill -KILL "$(daemon_of $n)" ;;
		3) on $n vp cluster stop $n ;;
		esac >/dev/null
		await awaits_machine
		must_be_frozen $n
		case $((fault % 4)) in
		0) heal ;;
		1) on $n vp cluster resume $n ;;
		*) on $n vp cluster restart $n ;;
		esac >/dev/null
		within 60 are_both_attended || fail "a frame has not gone on after fault $fault: $(on 1 vp status "$job")"
		sleep 1
	done
	touch dawn
	try shot 120 on 1 vp wait "$job"
	expect 0 ''
	try rival 30 on 1 vp wait "$rival"
	expect 0 ''
	[ "$(runs 1) $(runs 2)" = '1 1' ] || fail "the runs were '$(runs 1)' and '$(runs 2)'"
	[ "$(xargs <licences.out)" = 'ready out out out' ] || fail "the licence server said: $(xargs <licences.out)"
	for take in server/takes[12]/*; do cmp -s "$take" clean1.bmp || fail "$take is not the clean picture"; done
	for n in 1 2; do
		(($(grep '^Saved:' server/$n.log | sort -u | wc -l) == $(find server/takes$n -type f | wc -l))) || fail "the log of frame $n lacks a line"
	done
	within 10 no_keeper || fail "a keeper is left"
}
