# A one-line shot loses its script while its frames hang on other nodes. A wrangler finds them by the job's name, starts one afresh
# and skips another. The third ends by itself, and is not rendered twice.
. lib/wrangling.sh
vp cluster up --nodes 5 --cores 3 --tag 1=render >/dev/null
touch slow.{1..3}
job=$(vp run --detach --retry 1 --name shot need --each 1-3 --name a -t render --retry 1 -o {}.exr ./render {})
expect_states 'running running running'
await test -s runs.1 -a -s runs.2 -a -s runs.3
vp migrate "$job" 5
vp cluster kill 5 >/dev/null
awaits_them() { vp status --json shot | jq -e '.[0] | .latest != .job and (.waiting_for // "" | test("earlier attempt"))' >/dev/null; }
within 30 awaits_them || fail "the new attempt does not say what it waits for: $(vp status shot)"
await listed 'map(select(.why // "" | test("earlier attempt"))) | length == 3'
try running 10 sh -c "vp frames shot --state running --json | jq -r '.[].name' | sort"
expect 0 'a.1 a.2 a.3'
try mend 30 sh -c 'vp requeue shot a.1 && vp skip shot a.2'
expect 0 ''
within 20 grep -qx 00 runs.1 || fail "frame 1 has had the runs '$(cat runs.1)'"
expect_states 'running skipped running'
rm slow.1 slow.3
try wait 20 vp wait shot
expect 0 ''
expect_states 'done skipped done'
expect_runs 00 0 0
try times 10 sh -c "vp frames shot --latest --state done --json | jq '.[] | .seconds > 0'"
expect 0 'true true'
