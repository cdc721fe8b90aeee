# An artist leaves `vp attach` open on a detached job, and switches the workstation off. systemd ends a login's processes with SIGTERM
# and, at once, SIGHUP (SendSIGHUP=yes). The job must go on. Control: SIGHUP alone.
cluster 2
job=$(vp run --detach --retry 2 -c 'until [ -e go ]; do echo rendering; sleep 0.2; done')
start attach vp attach "$job"
await said attach rendering
trigger /bin/kill -s TERM "${pid_of[attach]}"
/bin/kill -s HUP "${pid_of[attach]}" || true
finish attach 10
touch go
try wait 20 vp wait "$job"
expect 0 ''
