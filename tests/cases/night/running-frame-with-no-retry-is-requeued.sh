# `vp requeue J NAMES` starts a running frame afresh, though its need has none of --each, --retry and --hold. Control: it has --retry.
. lib/wrangling.sh
vp cluster up --nodes 1 --cores 1 >/dev/null
touch slow.1
vp run --detach --name shot -c "need --name a $(either '' '--retry 1') ./render 1" >/dev/null
await test -s runs.1
await are_states running
try requeue 10 vp requeue shot a
expect 0 ''
within 20 grep -q .. runs.1 || fail "it has not begun again"
