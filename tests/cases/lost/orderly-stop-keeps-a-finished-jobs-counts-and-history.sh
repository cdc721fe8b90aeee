# A job ends, and the only daemon is then stopped with SIGTERM, as by `vp run shot; systemctl stop vpd`. After the restart the job has its
# counts, and all its frames. Control: the daemon is stopped 3 s later.
cluster 1
vp run -c 'for i in 1 2 3 4; do need true; done'
control && sleep 3
vp cluster stop 1
await sh -c '! pgrep -x vpd'
vp cluster up >/dev/null
counts=$(vp jobs --json | jq -c '.[0] | [.done, .exact]')
try frames 20 vp frames --json "$(vp jobs --json | jq '.[0].job')"
found=$(jq length frames.out)
[ "$counts $found $status" = "[4,true] 4 0" ] || fail "[done, exact] is $counts, and vp frames lists $found of 4, with status $status"
