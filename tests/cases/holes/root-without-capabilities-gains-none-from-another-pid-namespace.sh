# A uid 0 that has given up every capability does not get them back through a daemon that runs in a PID namespace of its own.
# The job may be refused. Control: plain Linux.
start farm unshare --pid --fork --mount-proc sh -c 'vp cluster up --nodes 1 >/dev/null && echo ready && exec sleep 1000'
await said farm ready
victim sh -c 'umask 077; echo secret >private'
confined=(setpriv --bounding-set -all --inh-caps -all --securebits +noroot,+noroot_locked --no-new-privs)
try reader 10 "${confined[@]}" $(either "vp run" "") cat private
[ "$status" != none ] && ! said reader secret || fail "$seen"
