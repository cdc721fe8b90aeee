# Status 75 says "try again". So `vp run --detach`, repeated until it gives 0, renders once, although its connection is reset while etcd stalls.
machines 3
workstation
pkill -STOP -x etcd
start run on 9 sh -c 'until vp run --detach -c "sleep 3; echo rendered >>done"; do [ $? = 75 ] || exit 1; done'
sleep 1
trigger on 9 ss -Kt state established >/dev/null
sleep 0.5
pkill -CONT -x etcd
finish run 20
[ "$status" = 0 ] || fail "$seen"
for job in $(on 1 vp jobs --json | jq '.[].job'); do on 1 vp wait "$job" || true; done
[ "$(paste -sd' ' done)" = rendered ] || fail "the job has run $(wc -l <done) times; $seen"
