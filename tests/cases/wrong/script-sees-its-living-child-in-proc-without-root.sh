# On a cluster that an ordinary user has started, a script that looks for its living child in /proc finds it. Control: root's cluster.
export VP_CLUSTER=/tmp/cluster
as=$(either victim env)
"$as" vp cluster up --nodes 3 >/dev/null
try job 20 "$as" vp run -c 'sleep 5 & if [ -d "/proc/$!" ]; then echo running; else echo ended; fi; kill $!'
expect 0 running
