# A snapshot is restored on all three members. Once the first runs, the second reboots with an empty disk, before its own etcd has begun.
# The operator restores the snapshot there again, with the token that the others printed, and the store returns. Control: that member keeps its disk.
cluster 1
store put /saved yes
store snapshot save /mnt/backup
vp cluster down --keep
rm -rf "$VP_CLUSTER"/private/etcd?.data
token=$(vp cluster restore /mnt/backup | sed -n 's/^token //p')
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" PATH="${2:-$PATH}" vp cluster etcd "etcd$1.json"; }

# On the second, etcd is slow to load. So the reboot cannot come too late.
mkdir slow
cat >slow/etcd <<END
#!/bin/sh
echo loading
until [ -e /mnt/loaded ]; do sleep 0.1; done
exec $(command -v etcd) "\$@"
END
chmod +x slow/etcd
for n in 1 3; do serve $n; done
serve 2 "/mnt/slow:$PATH"
await said etcd2 loading
await test -S "$VP_CLUSTER/private/etcd3:2379"

signal KILL etcd2
await ended etcd2
has_no_witness() { ! pgrep -f "cluster etcd etcd2.json" >/dev/null; }
await has_no_witness
rm -f /dev/shm/vproc-*-etcd2*
trigger rm -r "$VP_CLUSTER/private/etcd2.data"
trigger restore_store /mnt/backup 2 --token "$token"
touch loaded
serve 2
has_record() { store --dial-timeout 1s --command-timeout 1s get --print-value-only /saved 2>/dev/null | grep -qx yes; }
within 15 has_record || fail "etcd has no majority: $(grep -h '^vp' etcd2.err | tail -n 1)"
