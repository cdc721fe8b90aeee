# Frames that are evicted, requeued or skipped as they run are not in `vp failures`, nor in `failed` of `vp jobs`. One that a deadline ends
# for good is. By the job's name, `vp failures` has one row for each need that `vp status` counts as failed or held.
. lib/wrangling.sh
vp cluster up --nodes 1 --cores 4 >/dev/null
touch slow.{1..3} bad.4
job=$(vp run --detach --name shot -c 'need --each 1-2 --name a --evict TERM:1 ./render {} &
	need --each 3 --name a ./render {} &
	need --name a.4 --retry 1 --on fail --hold ./render 4 &
	wait')
failures() { vp failures --json "$1" | jq -r 'map("\(.name):\(.status)") | sort | join(" ")'; }
told() { echo "$(vp jobs --json "$job" | jq '.[0].failed') failed; by ID $(failures "$job"); by name $(failures shot)"; }
is_told() { [ "$(told)" = "$1" ]; }
expect_told() { within 20 is_told "$1" || fail "'$(told)', and not '$1'"; }
expect_states 'running running running held'
await test -s runs.1 -a -s runs.2 -a -s runs.3

vp limit shot --cores 0 >/dev/null
vp requeue "$(vp frames --json --latest shot | jq '.[] | select(.name == "a.1").pid')"
vp requeue shot a.3
vp skip shot a.2
expect_states 'queued skipped queued held'
expect_told '2 failed; by ID a.4:1 a.4:1; by name a.4:1'
rm slow.* bad.4
vp limit shot --cores none >/dev/null
vp requeue shot a.4
try wait 20 vp wait shot
expect 0 ''
expect_told '2 failed; by ID a.4:1 a.4:1; by name '
[ "$(vp frames --json "$job" | jq 'map(select(.reason == "evicted")) | length')" = 3 ] || fail "vp frames lacks an eviction: $(vp frames "$job")"

touch slow.5
job=$(vp run --detach --name shot need --name a.5 ./render 5)
await test -s runs.5
vp drain --deadline 1 1 >/dev/null 2>&1 || true
try wait 20 vp wait shot
expect_told '1 failed; by ID a.5:143; by name a.5:143'
