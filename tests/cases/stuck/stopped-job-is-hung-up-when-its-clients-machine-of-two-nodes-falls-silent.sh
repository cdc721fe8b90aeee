# After Ctrl-Z on a machine with two nodes, that whole machine falls silent. The job, which runs elsewhere, is hung up after
# `client_timeout`, and not after a day. Control: the job is continued, and ends by itself.
# Time limit: 120 s
vp() {
	command vp "$@" || return
	[ "${2:-}" != plan ] || find /run/farm -name '*.toml' -exec sed -i '1i client_timeout = 20' {} +
}
machines 4 2
start job on 4 vp run -c 'migrate 1; echo started; until [ -e go ]; do sleep 0.1; done'
await said job started
# Not in a loop of this shell's, since bash leaves its loops when a child is stopped by SIGTSTP.
timeout 30 sh -c "kill -TSTP ${pid_of[job]}; until grep -q '^State:.T' /proc/${pid_of[job]}/status; do sleep 0.1; done"
trigger unplug 4
! control || { touch go; signal CONT job; }
within 45 eval 'on 1 vp ps --json | jq -e "length == 0" >/dev/null' || fail "45 s after its client's machine fell silent, the job is still there"
