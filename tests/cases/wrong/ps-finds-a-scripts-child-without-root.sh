# On a cluster that an ordinary user has started, a script that asks ps or pgrep for its living child finds it, or the job fails.
# Control: root's cluster.
export VP_CLUSTER=/tmp/cluster
as=$(either victim env)
"$as" vp cluster up --nodes 3 >/dev/null
for look in 'ps -p $!' 'pgrep -x sleep | grep -qx $!'; do
	try job 20 "$as" vp run bash -c "sleep 5 & sleep 0.5; if { $look; } >/dev/null; then echo running; else echo ended; fi; kill \$!"
	expect_or_failure running 'processes in /proc, which is the machine.s own|/proc does not know a job.s processes'
done
