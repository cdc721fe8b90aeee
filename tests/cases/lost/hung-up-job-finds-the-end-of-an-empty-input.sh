# `vp run shot </dev/null`, as under cron, and the client is killed. The trap for SIGHUP runs a tool that reads its input before it saves.
# That input was never cut off, so the tool finds its end. Control: the client gets SIGHUP.
cluster 2
cat >shot <<'END'
trap 'cat >notes; echo "frame 90" >checkpoint; exit' HUP
cat >/dev/null
: >begun
while :; do sleep 0.1; done 2>/dev/null
END
start job vp run --grace 10 shot
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
signal "$(either KILL HUP)" job
try waiter 20 vp wait "$job"
[ -s checkpoint ] || fail "there is no checkpoint; $seen"
