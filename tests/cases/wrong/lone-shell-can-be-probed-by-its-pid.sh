# A script outside any cluster puts its $$ in a lock file. Another process finds that this PID is alive.
start holder "$(either vsh dash)" -c 'echo $$; sleep 20; :'
await said holder .
kill -0 "$(cat holder.out)" || fail "no process has the PID $(cat holder.out)"
