# A uid 0 with no capability, in a container that shares only the daemon's network, cannot read the secret. Nor can it
# have a job read it. The job may be refused. Control: plain Linux.
start farm unshare --pid --fork --mount-proc sh -c 'vp cluster up --nodes 1 >/dev/null && echo ready && exec sleep 1000'
await said farm ready
mkdir /run/hidden
echo secret >/run/hidden/file
confined=(unshare --mount --pid --fork sh -c 'mount -t tmpfs tmpfs /run/hidden; mount -t tmpfs tmpfs /run/cluster/private; exec "$@"' sh
	setpriv --bounding-set -all --inh-caps -all --securebits +noroot,+noroot_locked --no-new-privs)
try reader 10 "${confined[@]}" $(either "vp run" "") cat /run/hidden/file
[ "$status" != none ] && ! said reader secret || fail "$seen"
