# A `--retry` job that Ctrl-Z has stopped in `vp attach` is not run again until it is continued, though its script's node
# fails. The control stops it with `vp kill`.
cluster 4
export VP_NODE=1
job=$(vp run --detach --retry 1 -c '[ "$VP_ATTEMPT" != 1 ] || migrate 4; : >"attempt$VP_ATTEMPT"; while :; do echo tick; sleep 0.2; done')
start attach vp attach "$job"
await said attach tick
if control; then vp kill -s STOP --job "$job"; else signal TSTP attach; fi
sleep 2 # Bash leaves any loop in which it hears that a child has stopped.
await listed 'any(.state == "stopped")'
vp cluster kill 4
! within 12 test -e attempt2 || fail "nobody has continued the job, and its next attempt runs"
if control; then vp kill -s CONT --job "$job"; else signal CONT attach; fi
within 15 test -e attempt2 || fail "the job was continued, and is not run again"
