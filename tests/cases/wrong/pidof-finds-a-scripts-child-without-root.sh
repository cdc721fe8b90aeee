# On a cluster that an ordinary user has started, a script that asks pidof for its living child, or looks from within /proc, finds it,
# or the job fails. Control: root's cluster.
export VP_CLUSTER=/tmp/cluster
as=$(either victim env)
"$as" vp cluster up --nodes 3 >/dev/null
for look in 'pidof sleep | grep -qw $!' 'cd /proc && [ -d $! ]'; do
	try job 20 "$as" vp run --place here bash -c "sleep 5 & sleep 0.5; if $look; then echo running; else echo ended; fi; kill \$!"
	expect_or_failure running
done
