# A snapshot is restored on one member, and the other two start empty. Once the restored one runs, the member that seconds it reboots with
# an empty disk, before its own etcd has begun. The snapshot's data is whole, so the store returns. Control: that member keeps its disk.
cluster 1
store put /saved yes
store snapshot save /mnt/backup
vp cluster down --keep
rm -rf "$VP_CLUSTER"/private/etcd?.data
restore_store /mnt/backup 2
serve() { start "etcd$1" env -C "$VP_CLUSTER/private" PATH="${2:-$PATH}" vp cluster etcd "etcd$1.json"; }

# On the empty members, etcd is slow to load. So the reboot cannot come too late.
mkdir slow
cat >slow/etcd <<END
#!/bin/sh
echo loading
until [ -e /mnt/loaded ]; do sleep 0.1; done
exec $(command -v etcd) "\$@"
END
chmod +x slow/etcd
serve 2
for n in 1 3; do serve $n "/mnt/slow:$PATH"; done
find_seconder() { for seconder in 1 3; do ! said "etcd$seconder" loading || return 0; done; false; }
await find_seconder
await test -S "$VP_CLUSTER/private/etcd2:2379"

signal KILL "etcd$seconder"
await ended "etcd$seconder"
has_no_witness() { ! pgrep -f "cluster etcd etcd$seconder.json" >/dev/null; }
await has_no_witness
rm -f /dev/shm/vproc-*-"etcd$seconder"*
trigger rm -r "$VP_CLUSTER/private/etcd$seconder.data"
touch loaded
serve "$seconder"
has_record() { store --dial-timeout 1s --command-timeout 1s get --print-value-only /saved 2>/dev/null | grep -qx yes; }
within 15 has_record || fail "etcd has no majority: $(grep -h '^vp' "etcd$seconder.err" | tail -n 1)"
