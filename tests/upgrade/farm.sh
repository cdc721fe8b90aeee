# shellcheck shell=bash
# A farm works under the release in /mnt/installed, and is upgraded to this build in the middle of several shots, by the manual's steps.
# Receipts name their files' inodes and times, so unlike etcd's records they cannot be recorded once and kept.
cat >render <<'END'
#!/bin/sh
echo "$1:${VP_RESUME:-0}" >>runs
echo half >>"$1.exr"
[ "$1" != long ] || [ -e upgraded ] || ${HOLD:-sleep 1000}
[ "$1" != bad ] || [ -e upgraded ] || exit 3
END
cat >shot <<'END'
#!/usr/bin/env vsh
for frame; do need --retry 1 -i scene -o $frame.exr ./render $frame || exit; done
END
chmod +x render shot
echo scene >scene

. manual/manual.sh
. lib/kept.sh
history_of() { for command in frames failures; do on 1 vp "$command" --json "$1"; done; }
ended_jobs() { on 1 vp jobs --json | jq 'map(select(.name | startswith("ended")))'; }
# A later release may give more fields.
has_all_of() { jq -en --slurpfile old "$1" --slurpfile new "$2" '[$old, $new] | . as [$a, $b] |
	all($a | paths(scalars); . as $path | ($a | getpath($path)) == ($b | getpath($path))) and ($a | map(length)) == ($b | map(length))' >/dev/null; }
has_frames() { on 1 vp frames --json "$1" | jq -e "length >= $2" >/dev/null; }

PATH=/mnt/installed:$PATH
is_from_0_4() { [ -e has-kept-frames ]; }
[[ $(vp run --help) != *--after* ]] || touch has-kept-frames
# That release named receipts by a folder that each attempt had in place of this one, so no later attempt could use them.
! is_from_0_4 || unset XDG_RUNTIME_DIR
ignored='' plan='--cores 4' machines 3 # The wide shot holds seven cores.
caching='' file_server 1 2 3
! is_from_0_4 || mark 1 /mnt/files
on 1 vp count licence 7 >/dev/null
on 1 vp share show 3 >/dev/null
for n in $(seq 20); do
	on $((n % 3 + 1)) vp wait "$(on 1 vp run --detach --name "ended$n" -c "echo log $n; need -r licence=1 true; exit $((n % 4))")" || true
done
talker=$(on 1 vp jobs --json | jq '.[] | select(.name == "ended5").job')
cp render scene server
wide=$(on 1 env -C files vp run --detach --retry 1 --priority 5 --name wide -c 'for n in $(seq 100); do
	need --retry 1 -r licence=1 -o $n.exr sh -c "[ $n -le 50 ] || [ -e /mnt/upgraded ] || sleep 1000; echo $n >$n.exr; echo $n >>runs" &
	[ $n != 50 ] || wait
done; wait')
await has_frames "$wide" 50
failed=$(on 1 vp run --detach --retry 0 --name failed ./shot a b bad)
try failed 30 on 1 vp wait "$failed"
expect 3 ""
unfinished=$(on 1 vp run --detach --retry 2 --name unfinished ./shot c d long)
await test -s long.exr
await has_frames "$unfinished" 2
if is_from_0_4; then
	after=$(on 1 vp run --detach --after unfinished --name after -c 'echo >>published')
	mkdir kept
	(cd kept && write_kept_renderer)
	kept=$(on 1 env -C kept vp run --detach --retry 1 --name kept need --keep=300 --retry 0 -i scene -o k.exr ./render k)
	within 90 has_ticks kept/k 3 || fail "set-up: $(on 1 vp status kept; cat kept/vp-*.out)"
fi
sleep 12 # The history is written late.
records() { history_of "$failed"; ended_jobs; on 1 vp share --json | jq 'map({name, weight})'; }
records >before

mv runs runs.before
touch upgraded
upgrade_whole_farm
if ! is_from_0_4; then
	on 1 vp nodes | grep -F 'run `vp cluster mark`' >/dev/null || fail "no node names the upgrade's step"
	mark 1
fi
try unfinished 60 on 1 vp wait "$unfinished"
expect 0 ""
try failed 30 on 1 vp wait "$failed"
expect 3 ""
try wide 60 on 1 vp wait "$wide"
expect 0 ""
[ "$(sort -n server/runs)" = "$(seq 100)" ] || fail "the wide shot's frames did not each run once: $(sort -n server/runs | uniq -c | grep -v ' 1 ')"
try logs 10 on 1 vp logs "$talker"
expect 0 "log 5"
records >after
has_all_of before after || fail "a record has changed: $(diff before after)"
try resumed 30 on 1 vp wait "$(on 1 vp resume "$failed")"
expect 0 ""
try runs 5 cat runs
expect 0 "long:0 bad:0" # The release kept no checkpoint folder.
on 1 vp count --json | jq -e '.[0] | .name == "licence" and .count == 7' >/dev/null || fail "the count has changed"
if is_from_0_4; then
	try after 30 on 1 vp wait "$after"
	[[ $status = 0 && $(wc -l <published) = 1 ]] || fail "the job that was queued: $seen"
	ticks_on kept/k || fail "the kept frame has not gone on"
	touch kept/k.go
	try kept 30 on 1 vp wait "$kept"
	[ "$status: $(runs kept/k): $(cat kept/k.exr)" = '0: 1: first 1' ] || fail "the kept frame has run as '$(runs kept/k)', and $seen"
fi

((SECONDS <= 240)) || fail "the upgrade has taken $SECONDS s"
. manual/recipes.sh
