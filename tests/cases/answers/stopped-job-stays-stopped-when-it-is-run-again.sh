# A wrangler stops a `--retry` job, and its script's machine is then lost. The job is run again only once it is continued.
# Control: the machine lives.
machines 6
job=$(on 6 vp run --detach --retry 2 --place here -c 'echo began >>began; until [ -e go ]; do sleep 0.1; done; echo published >published')
await test -s began
on 1 vp kill -STOP --job "$job"
touch go
trigger unplug 6
is_lost() { on 1 vp jobs --json | jq -e "any(.job == $job and .ended)" >/dev/null; }
trigger await is_lost
! within 3 test -e published || fail "the stopped job ran to its end: $(on 1 vp jobs --json | jq -c 'map({state, status})')"
on 1 vp jobs --json | jq -e 'length == 1 and (.[0].waiting_for | test("SIGCONT"))' >/dev/null || fail "vp jobs gives $(on 1 vp jobs)"
try job 20 on 1 sh -c "vp kill -CONT --job $job && vp wait $job && cat published began"
expect 0 "published began$(either ' began' '')"
