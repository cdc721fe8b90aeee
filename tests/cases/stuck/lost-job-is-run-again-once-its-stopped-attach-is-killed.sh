# Ctrl-Z in `vp attach` stops a detached `--retry` job, all of which is then lost with its node. When the stopped `vp` is killed,
# the job is continued, as any detached job would be, and so is run again. The control continues `vp`.
cluster 4
export VP_NODE=1
job=$(vp run --detach --retry 1 -c '[ "$VP_ATTEMPT" != 1 ] || migrate 4; : >"attempt$VP_ATTEMPT"; while :; do echo tick; sleep 0.2; done')
start attach vp attach "$job"
await said attach tick
signal TSTP attach
sleep 2 # Bash leaves any loop in which it hears that a child has stopped.
await listed 'any(.state == "stopped")'
vp cluster kill 4
await listed 'length == 0'
sleep 2
signal "$(either KILL CONT)" attach
within 40 test -e attempt2 || fail "its client has gone, and the job is not run again"
