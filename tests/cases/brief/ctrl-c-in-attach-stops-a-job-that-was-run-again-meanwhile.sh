# A Ctrl-C that is typed in `vp attach` while the workstation's link is down stops every worker when the link returns,
# also if the job has been run again meanwhile. The control loses no node, so the job is still in its first attempt.
machines 4
workstation
cat >shot <<'END'
[ "$VP_ATTEMPT" != 1 ] || migrate 4
for frame in 1 2 3; do sleep 600 & done
: >"attempt$VP_ATTEMPT"
while :; do echo tick; sleep 0.2; done
END
job=$(on 1 vp run --detach --retry 1 shot)
await test -e attempt1
start attach on 9 env VP_NODE=1 vp attach "$job"
await said attach tick
unplug 9
trigger on 4 vp cluster kill 4
trigger await test -e attempt2
signal INT attach
sleep 1
heal
finish attach 30
is_empty() { on 1 vp ps --json >left && jq -e 'map(select(.command == "sleep 600")) == []' left >/dev/null; }
within 10 is_empty || fail "10 s later $(grep -c '"sleep 600"' left) workers still run; attach gave $status: $(tail -n 1 attach.err)"
[ "$status" != none ] || fail "$seen"
