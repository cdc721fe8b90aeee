# An artist stops a shot with Ctrl-Z, brings it to the foreground of another terminal with `vp attach`, and says `fg` in the first too.
# The shot goes on. Control: there is no `vp attach`.
cluster 3
start first vp run -c ': >begun; until [ -e go ]; do sleep 0.1; done; : >rendered'
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
# Not in a loop of this shell's, since bash leaves its loops when a child is stopped by SIGTSTP.
timeout 30 sh -c "kill -TSTP ${pid_of[first]}; until grep -q '^State:.T' /proc/${pid_of[first]}/status; do sleep 0.1; done"
touch go
trigger start second vp attach "$job"
sleep 2
signal CONT first
within 8 test -e rendered || fail "the job is $(vp ps --pid "$job" --json | jq -r '.[0].state'); the clients said '$(cat first.err second.err)'"
