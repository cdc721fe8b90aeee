# A script with no final `wait` leaves a frame running. The job is stopped, and its processes are continued by a plain `kill`. The frame's
# node then fails. The job is not stopped, so it is run again. Control: `vp kill --job` continues it.
vp cluster up --nodes 4 --tag 4=far --transient 4 >/dev/null
job=$(vp run --detach --retry 1 -c '[ $VP_ATTEMPT = 2 ] || need -t far sh -c ": >begun; sleep 100" &')
await test -e begun
sleep 1
vp kill -s STOP --job "$job"
if control; then vp kill -s CONT --job "$job"; else vp run -c "kill -s CONT -- -$job"; fi
await listed 'all(.state != "stopped")'
vp cluster kill 4
try wait 20 vp wait "$job"
expect 0 ''
