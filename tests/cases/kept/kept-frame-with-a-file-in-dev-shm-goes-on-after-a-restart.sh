# A kept frame has a scratch file in /dev/shm when its daemon is restarted. It goes on with that, removes it, and its job gives 0.
# Control: there is no restart.
. lib/kept.sh
plan='--cores 1 --tag 4=far' machines 4
write_kept_renderer
start shot on 1 vp run --place here need --keep=100 --retry 0 -t far sh -ec 'echo tiles >/dev/shm/tiles; ./render 1 >/dev/null; cat /dev/shm/tiles; rm /dev/shm/tiles'
await has_ticks 1 3
trigger on 4 vp cluster stop 4 >/dev/null
trigger await eval '! pgrep -f "vpd --config.*node-4" >/dev/null'
trigger on 4 vp cluster up >/dev/null
ticks_on 1 || fail "the frame does not go on"
touch 1.go
finish shot 30
expect 0 tiles
