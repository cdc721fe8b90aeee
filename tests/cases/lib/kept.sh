# Kept frames. A case reads this file itself.

# ./render NAME: a wrapper and its child. NAME.runs gets a line for each start, and NAME.ticks one ten times a second, until there is
# a NAME.go. The picture NAME.exr then has the scene as it was at the start, and the child's PID at both ends.
write_kept_renderer() {
	echo first >scene
	install /dev/stdin render <<-'END'
		#!/bin/bash
		echo "$VP_ATTEMPT" >>"$1.runs"
		(
			scene=$(cat scene) pid=$BASHPID ticks=0
			until [ -e "$1.go" ]; do
				((++ticks))
				echo $ticks | tee -a "$1.ticks"
				sleep 0.1
			done
			echo "$scene $((pid == BASHPID))" >"$1.exr"
		) &
		wait $!
	END
}
ticks() { cat "$1.ticks" 2>/dev/null | wc -l; }
has_ticks() { (($(ticks "$1") >= $2)); }
ticks_on() { within 30 has_ticks "$1" $(($(ticks "$1") + 3)); }
stands_still() {
	local before
	before=$(ticks "$1")
	sleep 1
	[ "$(ticks "$1")" = "$before" ]
}
runs() { paste -sd' ' "$1.runs"; }
no_keeper() { ! pgrep '^vpd-frame' >/dev/null; }
awaits_machine() { ${ask:-} vp ps --json | jq -e 'any(.why // "" | contains("which has its frame"))' >/dev/null; }

# upgrade_farm COUNT: "Upgrade" in docs/operations.md, for so many machines, to a build whose messages differ. The last comes back late.
upgrade_farm() {
	local n
	mkdir next
	cp bin/vp bin/vsh next
	cp bin/vpd-incompatible next/vpd
	for n in $(seq "$1"); do start "close$n" on 1 vp drain --reason upgrade "$n"; done
	await eval "on 1 vp nodes --json | jq -e 'all(.why // \"\" | contains(\"upgrade\"))' >/dev/null"
	for n in $(seq "$1"); do start "stop$n" on "$n" vp cluster stop "$n"; done
	within 60 eval '! pgrep -f "vpd --config" >/dev/null' || fail "the farm has not stopped"
	${while_stopped:-}
	PATH=/mnt/next:$PATH
	for n in $(seq $(($1 - 1))); do start "up$n" on "$n" vp cluster restart "$n"; done
	within 60 eval 'on 1 vp nodes --json | jq -e "map(select(.state != \"down\")) | length == '$(($1 - 1))'" >/dev/null' || fail "the farm has not started"
	sleep 6 # Longer than a frame waits for its own need.
	on "$1" vp cluster restart "$1" >/dev/null
	for n in $(seq "$1"); do on 1 vp undrain "$n" >/dev/null; done
	within 60 all_up "$1" || fail "the farm has not opened"
}
