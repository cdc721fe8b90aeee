# A power cut damages one etcd machine's disk: the end of its log and a page of its database read as zeros. The other two disks are whole,
# so the store returns with every status, at the latest once the damaged member is emptied, as operations.md says.
# If it is emptied while all are down, the other two must be vouched for. Control: only the database is damaged.
cluster 1
job=$(vp run -d -c 'exit 7')
try before 20 vp wait "$job"
expect 7 ""
for _ in {1..30}; do vp run -c true; done
vp cluster kill 1
sleep 5
store put /last-record here
sleep 1
vp cluster down --keep
python3 - "$VP_CLUSTER/private/etcd3.data/member" "$(either 'snap/db wal/*.wal' snap/db)" <<'END'
import glob, sys
for name in sys.argv[2].split():
    with open(max(glob.glob(f"{sys.argv[1]}/{name}")), "r+b") as file:
        at = file.read().index(b"/last-record")
        file.seek(at - at % 4096 if name == "snap/db" else at)
        file.write(bytes(4096))
END
# As the packaged service does, this starts a member again if it fails.
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" sh -c "while :; do vp cluster etcd etcd$1.json; sleep 2; done"; }
for n in 1 2 3; do serve $n; done
if ! within 5 store --command-timeout 1s endpoint health 2>/dev/null; then
	kill -KILL -- "-${pid_of[etcd3]}"
	mv etcd3.err damaged.err
	rm -r "$VP_CLUSTER/private/etcd3.data"
	serve 3
	within 15 grep -q 'run: vp cluster vouch' etcd1.err etcd2.err || fail "no member says what to do"
	vouch_for 1 2
	within 12 store --command-timeout 1s endpoint health 2>/dev/null || fail "etcd has no majority, though two disks are whole: $(tail -qn 1 etcd[12].err)"
fi
for n in 1 2 3; do kill -KILL -- "-${pid_of[etcd$n]}"; done
sleep 1
rm -r "$VP_CLUSTER/private/etcd3.data"
up_after vouch_for 1 2
try after 20 vp wait "$job"
expect 7 ""
