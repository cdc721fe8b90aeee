# The whole farm is upgraded at once and keeps etcd's data, whose records of jobs have the previous release's layout.
# `vp wait` still gives those jobs' statuses. Control: the records keep the present layout.
vp cluster up --nodes 3 >/dev/null
failed=$(vp run --detach -c 'exit 7')
done=$(vp run --detach -c 'exit 0')
vp wait $done
vp wait $failed || [ $? = 7 ]
vp cluster down --keep
cd /run/cluster/private
for n in 1 2 3; do vp cluster etcd etcd$n.json >/mnt/etcd$n.log 2>&1 & done
await etcdctl --endpoints unix://etcd1:2379 endpoint health
python3 - $(either previous present) <<'END'
import base64, json, subprocess, sys
etcdctl = ["etcdctl", "--endpoints", "unix://etcd1:2379"]
def past(record, at, fields):  # A field is a number (n) or a text (t).
    for field in fields:
        length = record[at] if field == "t" else 0
        while record[at] > 127: at += 1
        at += 1 + length
    return at
entries = json.loads(subprocess.check_output([*etcdctl, "get", "--prefix", "/vproc/jobs/", "-w", "json"]))["kvs"]
records = {base64.b64decode(e["key"]): base64.b64decode(e["value"]) for e in entries}
del records[b"/vproc/jobs/last-write"]
assert len(records) == 2, records
for key, record in records.items():
    at = past(record, 0, "nnntnnnnnnnnt")  # That release lacked the field which comes next, and the last.
    assert record[at:at + 2] == b"\0\1", record
    if sys.argv[1] == "previous": subprocess.run([*etcdctl, "put", key], input=record[:at] + record[at + 1:-1], check=True)
END
vpd --config node-1.toml --replace-coordinators >/mnt/node1.log 2>&1 &
await grep -q joined /mnt/node1.log
for n in 2 3; do vpd --config node-$n.toml >/mnt/node$n.log 2>&1 & done
cd /mnt
try waits 60 sh -c "vp wait $failed; echo \$?; vp wait $done; echo \$?"
expect 0 "7 0"
