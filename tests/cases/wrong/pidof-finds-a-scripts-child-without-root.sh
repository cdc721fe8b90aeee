# On a cluster that an ordinary user has started, a script that asks pidof for its living child, or looks from within /proc, finds it,
# or the job fails. Control: root's cluster.
export VP_CLUSTER=/tmp/cluster
as=$(either victim env)
"$as" vp cluster up --nodes 3 >/dev/null
for look in 'pidof sleep | grep -qw $!' 'cd /proc && [ -d $! ]' 'cd /proc/sys && [ -d ../$! ]' 'cd /proc && ls | grep -qx $!' \
	'cd / && [ -d proc/$! ]' 'readlink /proc/$!/exe >/dev/null' 'env -C /proc/$! true'; do
	try job 20 "$as" vp run --place here bash -c "sleep 5 & sleep 0.5; if $look; then echo running; else echo ended; fi; kill \$!"
	expect_or_failure running 'processes in /proc, which is the machine.s own|/proc does not know a job.s processes'
done
for look in 'cd /proc && [ -d $! ]' 'cd /proc/sys && [ -d ../$! ]' 'cd / && [ -d proc/$! ]' 'cd /proc && echo [0-9]* | grep -qw $!'; do
	try job 20 "$as" vp run --place here -c "sleep 1 & if $look; then echo running; else echo ended; fi"
	seen="$look: $seen"
	expect_or_failure running 'processes in /proc, which is the machine.s own|/proc does not know a job.s processes'
done
try job 20 "$as" vp run bash -c 'cd /proc && grep -c MemTotal meminfo'
expect 0 1
