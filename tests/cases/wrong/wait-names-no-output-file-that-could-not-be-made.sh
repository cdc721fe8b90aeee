# A job writes after its client has been killed, in a folder where its user can make no file. `vp wait` does not give 0,
# nor say that the output is in a file. In the control the folder can be written.
cluster 2
install -dm "$(either 755 777)" shot
start job victim env -C shot vp run -c 'trap "echo saved; exit 0" HUP; echo $$; sleep 600 & wait'
await said job .
kill -s KILL -- "-${pid_of[job]}"
try wait 20 vp wait "$(cat job.out)"
if control; then
	grep -q 'was sent to' wait.err && grep -q saved shot/* || fail "$seen"
else
	[ "$status" = 1 ] && ! grep 'was sent to' wait.err >claim || fail "$(cat claim); $seen"
fi
