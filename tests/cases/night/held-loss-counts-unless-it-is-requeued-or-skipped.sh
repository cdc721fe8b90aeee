# A machine fails under three frames with --hold, of three jobs whose scripts pass over their statuses. The job whose frame is requeued
# gives 0, and so does the one whose frame is skipped. The one whose held frame is killed does not.
. lib/wrangling.sh
vp cluster up --nodes 5 --cores 3 --tag 4-5=render >/dev/null
vp drain 5 >/dev/null
touch slow.{1..3}
for f in 1 2 3; do VP_NODE=1 start "shot$f" vp run --name "shot$f" --place here -c "need -t render --hold --name f ./render $f; true"; done
await test -s runs.1 -a -s runs.2 -a -s runs.3
vp cluster kill 4
await listed 'map(select(.state == "held")) | length == 3'
rm slow.*
vp undrain 5
vp requeue shot1 f
finish shot1 20
expect 0 ''
vp skip shot2 f
finish shot2 20
expect 0 ''
vp kill "$(vp ps --json | jq '.[] | select(.state == "held") | .pid')"
finish shot3 20
expect 1 ''
grep -q 'a need was lost' shot3.err || fail "$seen"
expect_runs 00 0 0
