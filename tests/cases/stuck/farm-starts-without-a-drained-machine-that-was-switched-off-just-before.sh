# A machine is drained and switched off for good. Just afterwards the other daemons are stopped in good order. Later they are started again.
# The farm works with no further command. In the control the machine's verdict comes before the others stop.
machines 5
has_stopped() { on $1 vp cluster status --json | jq -e '.[-1].pid == null' >/dev/null; }
on 1 vp drain 5
on 5 vp cluster kill 5
! control || await eval 'on 1 vp nodes --json | jq -e ".[4].state == \"down\"" >/dev/null'
for n in 1 2 3 4; do on $n vp cluster stop $n; done
for n in 1 2 3 4; do within 40 has_stopped $n; done
for n in 1 2 3 4; do on $n vp cluster restart --no-wait $n; done
within 25 on 1 vp run -c : || fail "no job runs: $(tail -n 1 /run/farm/198.18.0.1/private/logs/node-1.log)"
