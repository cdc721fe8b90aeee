# On a cluster that an ordinary user has started, a bash script that looks for its living child in /proc finds it, or
# fails and is told that /proc cannot be used. Control: root's cluster.
export VP_CLUSTER=/tmp/cluster
as=$(either victim env)
"$as" vp cluster up --nodes 3 >/dev/null
try job 20 "$as" vp run bash -c 'sleep 5 & if [ -d "/proc/$!" ]; then echo running; else echo ended; fi; kill $!'
expect_or_failure running 'processes in /proc, which is the machine.s own|/proc does not know a job.s processes'
[ "$status" = 0 ] || grep -q '^vp: .*/proc' job.err || fail "$seen"
