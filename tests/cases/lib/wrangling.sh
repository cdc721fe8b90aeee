# For cases in which a wrangler mends a shot. A case reads this file itself.

# ./render FRAME fails while bad.FRAME exists, and runs on while slow.FRAME does. It notes each run in runs.FRAME, with VP_RESUME.
install /dev/stdin render <<'END'
#!/bin/sh
[ -z "$VP_CHECKPOINT" ] || : >"$VP_CHECKPOINT/work"
printf %s "${VP_RESUME:-0}" >>"runs.$1"
while [ -e "slow.$1" ]; do sleep 0.1; done
[ ! -e "bad.$1" ] && date +%N >"$1.exr"
END

states() { vp frames --latest --json shot | jq -r 'sort_by(.name) | map(.state) | join(" ")'; }
are_states() { [ "$(states 2>/dev/null)" = "$*" ]; }
expect_states() { within 20 are_states "$@" || fail "the frames are '$(states)', and not '$*'"; }
expect_runs() {
	local runs
	runs=$(paste -d' ' runs.*)
	[ "$runs" = "$*" ] || fail "the frames' runs are '$runs', and not '$*'"
}
