# On a farm of two machines etcd has one member. The power fails just after a job's status was confirmed, and one bit of the log turns out
# to be wrong. The farm refuses to start, or gives that status. Control: the log is whole.
machines 2
etcd=$(on 1 vp cluster status --json | jq '.[] | select(.name == "etcd1").pid')
job=$(on 1 vp run -d -c 'sleep 1; exit 7')
try before 20 on 1 sh -c "vp wait $job; status=\$?; kill -KILL $etcd; exit \$status"
expect 7 ""
for n in 2 1; do on $n vp cluster down --keep; done
cat >damage.py <<'END'
import os, pathlib
file = max(pathlib.Path(os.environ["VP_CLUSTER"]).glob("private/etcd1.data/member/wal/*.wal"))
file.write_bytes(file.read_bytes().replace(b"/vproc/", b".vproc/", 1))
END
trigger on 1 python3 damage.py
start other on 2 vp cluster up --timeout 25
try up 40 on 1 vp cluster up --timeout 25
if control || [ "$status" = 0 ]; then
	try after 20 on 1 vp wait "$job"
	expect 7 ""
fi
