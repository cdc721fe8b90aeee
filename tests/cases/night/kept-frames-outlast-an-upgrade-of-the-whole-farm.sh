# Every daemon is replaced, by a build whose messages differ, under three kept frames that have all the licences.
# They go on in the job's next attempt with their TMPDIR, and count against its limit. The fourth waits its turn. Control: no upgrade.
# Time limit: 150 s
. lib/kept.sh
declared='--exact fuse --exact overlay' plan='--cores 1 --tag 1=render --tag 3-5=render' machines 5
write_kept_renderer
install /dev/stdin wrapper <<'END'
#!/bin/sh -e
echo kept >"$TMPDIR/$1"
./render "$1"
cat "$TMPDIR/$1" >>"$1.exr"
END
cat >shot <<'END'
for f in 1 2 3 4; do need --keep=300 --retry 0 -t render -r nuke -i scene -o $f.exr --log $f.log ./wrapper $f & done
wait
END
on 1 vp count nuke 3 >/dev/null
job=$(on 1 vp run --detach --retry 1 --place here shot)
await eval '[ "$(cat ./*.runs 2>/dev/null | wc -l)" = 3 ]'
begun=$(basename -s .runs ./*.runs)
for f in $begun; do await has_ticks "$f" 3; done
rival=$(on 2 vp run --detach --retry 1 -o rival.log -c 'need -r nuke test -e dawn')

all_stand_still() { for f in $begun; do stands_still "$f" || fail "frame $f runs with no daemon"; done; }
while_stopped=all_stand_still trigger upgrade_farm 5
for f in $begun; do ticks_on "$f" || fail "frame $f has not gone on"; done
[ "$(cat ./*.runs | wc -l)" = 3 ] || fail "the runs are: $(grep . ./*.runs | xargs)"

on 1 vp limit "$job" --cores 3 >/dev/null
touch dawn
on 1 vp count nuke 4 >/dev/null
try rival 30 on 1 vp wait "$rival"
expect 0 ''
[ "$(cat ./*.runs | wc -l)" = 3 ] || fail "the frames that went on do not count against the job's limit"

touch {1..4}.go
try shot 60 on 1 vp wait "$job"
expect 0 ''
for f in 1 2 3 4; do
	[ "$(runs $f): $(paste -sd' ' $f.exr)" = '1: first 1 kept' ] || fail "frame $f had the runs '$(runs $f)', and is '$(cat $f.exr)'"
	[ "$(sort -nu $f.log)" = "$(cat $f.ticks 2>/dev/null)" ] || fail "the log of frame $f lacks a line"
done
within 10 no_keeper || fail "a keeper is left"
within 10 eval '! ls -d scratch/vp-* 2>/dev/null' || fail "a TMPDIR is left"
