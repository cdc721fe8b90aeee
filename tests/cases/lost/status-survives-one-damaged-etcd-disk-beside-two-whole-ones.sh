# A power cut leaves one etcd machine's disk with wrong bytes, in its log and in its database. The other two disks are whole,
# so the store returns with every status. Control: only the log is damaged.
cluster 1
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
sleep 1
key=$(store get --prefix /vproc/ --keys-only | grep -E "$job|$(printf %x "$job")" | tail -n 1)
store put /last-record here
sleep 0.5
vp cluster down --keep
python3 - "$VP_CLUSTER/private/etcd3.data/member" 'wal/*.wal' /last-record $(trigger echo snap/db "$key") <<'END'
import pathlib, sys
for name, text in zip(sys.argv[2::2], sys.argv[3::2]):
    file = max(pathlib.Path(sys.argv[1]).glob(name))
    file.write_bytes(file.read_bytes().replace(text.encode(), b"." + text[1:].encode()))  # One bit of each.
END
try up 40 vp cluster up --timeout 30
[ "$status" = 0 ] || fail "$seen"
try after 20 vp wait "$job"
expect 7 ""
