# SIGSTOP, SIGCONT and SIGKILL for a standalone shell's PID reach the script, and a program that has taken its place. After
# SIGKILL it does no more, and nothing of it is left once its children have ended. Control: dash.
shell=$(either vsh dash)
printf '#!/bin/bash\nwhile :; do echo >>"$1"; done\n' >spin
chmod +x spin
grows() {
	local before
	before=$(stat -c %s "$1")
	sleep 0.3
	[ "$(stat -c %s "$1")" != "$before" ]
}
rests() { ! grows "$1"; }
for script in 'while :; do echo >>"$0"; done' 'exec ./spin "$0"'; do
	: >log
	start script "$shell" -c "$script" log
	await grows log
	for _ in 1 2; do
		signal STOP script
		within 2 rests log || fail "SIGSTOP has not stopped: $script"
		signal CONT script
		within 2 grows log || fail "SIGCONT has not continued: $script"
	done
	signal KILL script
	finish script 5
	within 2 rests log || fail "SIGKILL has not ended: $script"
	within 5 eval '! pgrep -f "^$shell" >/dev/null' || fail "a process is left of: $script"
done
