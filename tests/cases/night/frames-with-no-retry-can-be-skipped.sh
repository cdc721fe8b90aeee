# Under bash, running and queued needs with neither --retry nor --hold are skipped. Their parent gets 0, all their processes end, and
# a later attempt skips them too. They cannot be requeued.
. lib/wrangling.sh
vp cluster up --nodes 2 --cores 1 >/dev/null
touch slow.{1..3} scene
install /dev/stdin script <<'END'
#!/bin/bash
need --name a -i scene -o 1.exr sh -c './render 1; true' & frames=($!)
need --name b -i scene ./render 2 & frames+=($!)
until [ -s runs.1 ] && [ -s runs.2 ]; do sleep 0.1; done
need --name c ./render 3 & frames+=($!)
for frame in "${frames[@]}"; do wait "$frame" || exit; done
END
vp run --detach --retry 1 --name shot ./script >/dev/null
expect_states 'running running queued'
try requeue 10 vp requeue shot a
[[ $status = 1 && $seen = *--hold* ]] || fail "$seen"
try skip 20 sh -c 'vp skip shot c && vp skip shot a b'
expect 0 ''
try wait 20 vp wait shot
expect 0 ''
try wait 20 sh -c 'vp wait $(vp resume shot)'
expect 0 ''
expect_states 'skipped skipped skipped'
expect_runs 0 0
