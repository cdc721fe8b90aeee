# shellcheck shell=bash
# A farm works under the release in /mnt/released, is stopped in the middle of a shot, and starts under this build.
# Receipts name their files' inodes and times, so unlike etcd's records they cannot be recorded once and kept.
cat >render <<'END'
#!/bin/sh
echo "$1:${VP_RESUME:-0}" >>runs
echo half >>"$1.exr"
[ "$1" != long ] || [ -e upgraded ] || sleep 1000
[ "$1" != bad ] || [ -e upgraded ] || exit 3
END
cat >shot <<'END'
#!/usr/bin/env vsh
for frame; do need --retry 1 -i scene -o $frame.exr ./render $frame || exit; done
END
chmod +x render shot
echo scene >scene

everywhere() {
	local n
	for n in 1 2 3; do start "step$n" on "$n" "$@"; done
	for n in 1 2 3; do
		finish "step$n" 60
		[ "$status" = 0 ] || fail "$seen"
	done
}
history_of() { for command in frames failures; do on 1 vp "$command" --json "$1"; done; }
has_frames() { on 1 vp frames --json "$1" | jq -e "length >= $2" >/dev/null; }

own_path=$PATH
PATH=/mnt/released:$PATH
machines 3
on 1 vp count licence 7 >/dev/null
failed=$(on 1 vp run --detach --retry 0 --name failed ./shot a b bad)
try failed 30 on 1 vp wait "$failed"
expect 3 ""
unfinished=$(on 1 vp run --detach --retry 2 --name unfinished ./shot c d long)
await test -s long.exr
await has_frames "$unfinished" 2
history_of "$failed" >before
sleep 12 # The history is written late.
everywhere vp cluster down --keep

PATH=$own_path
mv runs runs.before
touch upgraded
everywhere vp cluster up
try unfinished 60 on 1 vp wait "$unfinished"
expect 0 ""
try failed 30 on 1 vp wait "$failed"
expect 3 ""
history_of "$failed" >after
cmp before after || fail "the history has changed: $(diff before after)"
try resumed 30 on 1 vp wait "$(on 1 vp resume "$failed")"
expect 0 ""
try runs 5 cat runs
expect 0 "long:1 bad:0"
on 1 vp count --json | jq -e '.[0] | .name == "licence" and .count == 7' >/dev/null || fail "the count has changed"
