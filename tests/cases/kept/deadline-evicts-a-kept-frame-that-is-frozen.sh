# A stopped job's kept frame is frozen on a machine whose daemon has been restarted. A drain with a deadline evicts it. When the job goes on,
# the frame starts afresh elsewhere, and uses no retry. Control: there is no restart.
. lib/kept.sh
vp cluster up --nodes 4 --cores 1 --tag 3-4=far >/dev/null
export VP_NODE=1
write_kept_renderer
vp drain 3 >/dev/null
job=$(vp run --detach --place here -c 'need --keep=60 --retry 0 -t far ./render 1 >/dev/null')
await has_ticks 1 3
vp undrain 3 >/dev/null
vp kill -s STOP --job "$job"
trigger vp cluster restart 4 >/dev/null
try drain 30 vp drain --deadline 3 4
[ "$status" = 0 ] || fail "$seen"
within 10 no_keeper || fail "the drain gave 0, but the frame is still there"
touch 1.go
vp kill -s CONT --job "$job"
try shot 40 vp wait "$job"
expect 0 ''
