# A job with a limit of three cores loses its script. Its next attempt counts the frames that the first still has, and goes on when they end.
. lib/lost_script.sh
clear_shot
job=$(vp run --detach --retry 1 --overlap -c 'until [ -e limited ]; do sleep 0.1; done; need --each 1-8 -o out/{} ./render {}' </dev/null)
vp limit "$job" --cores 3 >/dev/null
touch limited
await have_begun 3
running() { vp ps --json | jq 'map(select(.command | test("^(/bin/sh )?./render"))) | map(.command) | unique | length'; }
trigger lose_script
await listed 'any(.state == "queued")'
for _ in {1..20}; do
	(($(running) <= 3)) || fail "more than three frames run: $(vp ps)"
	sleep 0.1
done
has_three() { [ "$(running)" = 3 ]; }
within 20 has_three || fail "fewer than three frames run: $(vp ps)"
touch go
try shot 60 vp wait "$job"
expect 0 ''
[ "$(cat out/* | grep -c rest)" = 8 ] || fail "the pictures are: $(grep . out/*)"
