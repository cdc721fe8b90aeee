# Frames that fail are held, with no room. A wrangler requeues and skips held, running and queued ones by name, and the job gives 0.
# A later attempt skips the same frames until their input changes, or --redo names them.
. lib/wrangling.sh
vp cluster up --nodes 2 --cores 1 >/dev/null
touch bad.1 bad.2 slow.3 slow.4 scene.{1..6}
vp run --detach --retry 1 --name shot need --each 1-6 --name beauty --hold -i 'scene.{}' -o '{}.exr' ./render {} >/dev/null
expect_states 'held held running running queued queued'
await test -s runs.3 -a -s runs.4
listed 'map(select(.state == "held" and (.why | test("render . gave 1")))) | length == 2' || fail "vp ps does not say why they are held"

try skip 20 vp skip shot beauty.2,4-5
expect 0 ''
expect_states 'held skipped running skipped skipped done'
try requeue 10 vp requeue shot beauty.1,6
[[ $status = 1 && $seen = *beauty.6*--redo* ]] || fail "$seen"
try requeue 10 vp requeue shot beauty.1 beauty.7
expect 1 ''
rm bad.1
try requeue 10 vp requeue shot beauty.1,3
expect 0 ''
await grep -q .. runs.3
rm slow.3
try wait 20 vp wait shot
expect 0 ''
grep -q "'vp skip' of beauty.2,4-5" wait.err || fail "the skipped frames are not named: $seen"
expect_runs 00 0 00 0 0 # Neither found its checkpoint again.

resume() {
	try wait 20 sh -c 'vp wait $(vp resume shot "$@")' sh "$@"
	expect 0 ''
}
rm bad.2 slow.4
resume
grep -q "'vp skip' of beauty.2,4-5" wait.err || fail "the next attempt does not name the skipped frames: $seen"
expect_states 'done skipped done skipped skipped done'
expect_runs 00 0 00 0 0
echo mended >scene.5
resume --redo beauty.1-2
expect_states 'done done done skipped done done'
expect_runs 000 00 00 0 0 0
resume
expect_runs 000 00 00 0 0 0
