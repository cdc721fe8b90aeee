# Held frames follow their script off a drained node. Only their user and operators may skip them. When the script's node then fails,
# the next attempt skips what was skipped, and holds the rest again.
. lib/wrangling.sh
vp cluster up --nodes 6 --cores 1 >/dev/null
touch bad.{1..3}
job=$(victim vp run --detach --retry 1 --name shot -c '[ $VP_ATTEMPT != 1 ] || migrate 5; need --each 1-3 --name f --hold ./render {}')
expect_states 'held held held'
try drain 30 vp drain --wait 5
[ "$status" = 0 ] || fail "$seen"
expect_states 'held held held'
expect_runs 0 0 0

try skip 10 attacker vp skip "$job" f.1
expect 1 ''
try skip 20 vp skip shot f.2
expect 0 ''
vp cluster kill "$(vp ps --json | jq ".[] | select(.pid == $job).node")"
await listed "any(.job != $job and .state == \"held\")"
expect_states 'held skipped held'
expect_runs 00 0 00
rm bad.*
victim vp requeue shot f.1,3
try wait 20 vp wait shot
expect 0 ''
expect_states 'done skipped done'
vp jobs --json "$job" | grep -q 'an operator.*skipped frames' || fail "the job does not say who has skipped its frame"
