# An artist stops a shot with Ctrl-Z, brings it to the foreground of another terminal with `vp attach`, and says `fg` in the first too.
# The shot goes on. Control: there is no `vp attach`.
cluster 3
start first vp run -c ': >begun; until [ -e go ]; do sleep 0.1; done; : >rendered'
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
signal TSTP first
is_stopped() { grep -q '^State:.T' "/proc/${pid_of[first]}/status"; }
await is_stopped
touch go
trigger start second vp attach "$job"
sleep 2
signal CONT first
within 8 test -e rendered || fail "the job is $(vp ps --pid "$job" --json | jq -r '.[0].state'); the clients said '$(cat first.err second.err)'"
