# A running frame of a `need --each` that has neither --retry nor --hold starts afresh, before those that are queued, and counts once.
# A shot that no node could meet complains once.
. lib/wrangling.sh
vp cluster up --nodes 2 --cores 1 >/dev/null
touch slow.{1..3}
vp run --detach --name shot need --each 1-3 --name a -o {}.exr ./render {} >/dev/null
expect_states 'running running queued'
await test -s runs.2
for runs in 00 000; do
	try requeue 10 vp requeue shot a.2
	expect 0 ''
	within 20 grep -qx $runs runs.2 || fail "frame 2 has had the runs '$(cat runs.2)', and not '$runs'"
	expect_states 'running running queued'
done
rm slow.*
try wait 20 vp wait shot
expect 0 ''
expect_states 'done done done'
expect_runs 0 000 0

try unmet 20 vp run need --each 1-50 --name wide -c 9 true
[[ $status = 1 && $(wc -l <unmet.err) = 2 ]] && grep -q '9 cores' unmet.err && grep -q 'wide.1-50' unmet.err || fail "$(head -n 3 unmet.err)"
