# A wrangler requeues a kept frame that is running, and skips it while its need waits for its machine. Neither run goes on.
. lib/kept.sh
vp cluster up --nodes 5 --cores 1 --tag 4-5=far >/dev/null
export VP_NODE=1
write_kept_renderer
start shot vp run --name shot --place here -c "need --name f --hold --keep=5 --retry 0 -t far -i scene -o 1.exr ./render 1 >/dev/null"
host() { vp ps --json | jq '.[] | select(.command | contains("render") and (contains("need") | not)).node' | head -n 1; }
has_runs() { [ "$(runs 1)" = "$*" ] && ticks_on 1; }
await has_ticks 1 3
vp requeue shot f
await has_runs 1 2

lost=$(host)
vp cluster kill "$lost" >/dev/null
await listed 'any(.state == "held")'
vp cluster restart "$lost" >/dev/null
vp requeue shot f
await has_runs 1 2 3

vp cluster kill "$(host)" >/dev/null
await awaits_machine
try skip 30 vp skip shot f
expect 0 ''
touch 1.go
finish shot 20
expect 0 ''
within 20 no_keeper || fail "a frame that was skipped is left"
[[ $(runs 1) = '1 2 3' && ! -e 1.exr ]] || fail "the frame has run after its skip"
