# The artist has a folder in her own /tmp, and an earlier job left the farm one of that name. However she names hers, the job is refused.
# What only looks like such a name, and her agent's socket and her ticket, keep no job from running. Control: only the farm has the folder.
machines 2
install -D /dev/null scratch/tmp/take/scene
runs() {
	try job 20 on 1 "$@"
	expect 0 ""
}
is_refused() {
	if control; then runs "$@"; return; fi
	try job 20 on 1 "$@"
	[ "$status" = 1 ] && grep -q "is render1's own" job.err || fail "$*: $seen"
}
trigger on 1 install -D /dev/null /tmp/take/scene
printf '#!/bin/bash\ncat "/tmp/take/$1"\n' >shot
chmod +x shot
is_refused vp run cat /tmp/take/scene
is_refused vp run sed -f/tmp/take/scene
is_refused vp run -c 'cd /tmp/take; cat scene'
is_refused vp run ./shot scene
is_refused env TAKE=/tmp/take vp run -c 'cat $TAKE/scene'
trigger is_refused env -C /tmp/take vp run cat scene
trigger is_refused vp run --detach --output /tmp/log true

on 1 sh -c 'mkdir /tmp/agent; touch /tmp/krb5cc_0; python3 -c "import socket; socket.socket(socket.AF_UNIX).bind(\"/tmp/agent/7\")"'
runs env SSH_AUTH_SOCK=/tmp/agent/7 TMUX=/tmp/agent/7,12,0 KRB5CCNAME=FILE:/tmp/krb5cc_0 TMPDIR=/tmp/agent vp run true
runs env SESSION_MANAGER=local/desk:@/tmp/agent/12,unix/desk:/tmp/agent/12 vp run true
runs vp run -c ': /mnt/tmp/agent ${HOME}/tmp/agent /tmp/agents /tmp'
runs sh -c 'vp run cat </tmp/krb5cc_0 >/tmp/agent/out'
