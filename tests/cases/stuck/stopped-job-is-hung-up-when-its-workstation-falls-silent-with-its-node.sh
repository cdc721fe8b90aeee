# After Ctrl-Z on a workstation the client's node dies soon after the workstation has fallen silent. The job is hung up after
# `client_timeout`, and not after a day. Control: the job is continued, and ends by itself.
# Time limit: 120 s
vp() {
	command vp "$@" || return
	[ "${2:-}" != plan ] || find /run/farm -name '*.toml' -exec sed -i '1i client_timeout = 20' {} +
}
machines 4
workstation
start job on 9 env VP_NODE=4 vp run -c 'migrate 1; echo started; until [ -e go ]; do sleep 0.1; done'
await said job started
# Not in a loop of this shell's, since bash leaves its loops when a child is stopped by SIGTSTP.
timeout 30 sh -c "kill -TSTP ${pid_of[job]}; until grep -q '^State:.T' /proc/${pid_of[job]}/status; do sleep 0.1; done"
trigger unplug 9
sleep 12 # Until the standby is no longer reported.
on 4 vp cluster kill 4
! control || { touch go; signal CONT job; }
within 35 eval 'on 1 vp ps --json | jq -e "length == 0" >/dev/null' || fail "35 s after its workstation fell silent, the job is still there"
