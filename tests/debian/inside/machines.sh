# The guest becomes a file server and a switch for four machines. Each has its own disk, namespaces, monotonic clock,
# systemd, cgroup subtree and NFS client, and so its own caches.
set -ex
modprobe -a nfsd nfsv3 nfsv4 fuse
ip link add name switch up type bridge
ip address add 198.18.0.100/24 dev switch
{ echo 198.18.0.100 server; for n in $machines; do echo "198.18.0.$n render$n"; done; } >>/etc/hosts

install -dm1777 /export/v4 /export/v3 /export/v3-uncached /export/v4/scratch
printf '/export/%s 198.18.0.0/24(rw,no_subtree_check)\n' v4 v3 v3-uncached >/etc/exports
printf '[nfsd]\ngrace-time=10\n' | install -Dm644 /dev/stdin /etc/nfs.conf.d/guest.conf
echo 10 >/proc/sys/fs/nfs/nlm_grace_period
systemctl start nfs-server

machine() {
	local n=$1 root=/machines/render$1 disks=(vda vdb vdc vdd vde)
	mount --mkdir "/dev/${disks[n]}" "$root"
	cp /etc/hosts "$root/etc"
	echo "render$n" >"$root/etc/hostname"
	systemd-id128 new >"$root/etc/machine-id"
	systemctl --root "$root" mask systemd-udevd{,-control.socket,-kernel.socket} systemd-udev-trigger # Each would answer every device for minutes.
	ip link add "port$n" type veth peer name eth0 netns "render$n"
	ip link set "port$n" master switch up
	ip -n "render$n" -batch - <<<"address add 198.18.0.$n/24 dev eth0"$'\nlink set eth0 up\nlink set lo up'
	# A real machine has no seccomp filter, and all capabilities.
	systemd-run --unit "render$n" -p Delegate=yes -p TasksMax=infinity -p Type=notify -p NotifyAccess=all \
		-p TimeoutStartSec=300 -E SYSTEMD_SECCOMP=0 -E SYSTEMD_NSPAWN_API_VFS_WRITABLE=yes \
		unshare --time --monotonic $((n * 10000)) --boottime $((n * 10000)) \
		systemd-nspawn --boot --quiet --keep-unit --register=no --notify-ready=yes --directory "$root" --capability=all \
		--network-namespace-path "/run/netns/render$n" --bind /dev/fuse --resolv-conf=off --link-journal=no
	pgrep -P "$(systemctl show -P MainPID "render$n")" >"/run/render$n.pid"
	on "$n" systemctl start rpc-statd
}
for n in $machines; do ip netns add "render$n"; done
for n in $machines; do machine "$n" & booting+=($!); done
for pid in "${booting[@]}"; do wait "$pid"; done
