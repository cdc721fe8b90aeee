# On a cluster that an ordinary user has started, a bash script finds its living child in /proc, and by ps and pgrep. Control: root's cluster.
export VP_CLUSTER=/tmp/cluster
as=$(either victim env)
"$as" vp cluster up --nodes 3 >/dev/null
for look in '[ -d /proc/$! ]' 'ps -p $!' 'pgrep -x sleep | grep -qx $!'; do
	try job 20 "$as" vp run bash -c "sleep 5 & sleep 0.5; if { $look; } >/dev/null; then echo running; else echo ended; fi; kill \$!"
	expect 0 running
done
