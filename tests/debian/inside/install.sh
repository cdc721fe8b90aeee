# "Install" in docs/operations.md. Emulation is slow, hence the lease. `need -t far` leaves machine 1.
PS4='+$SECONDS '
set -ex
install_on() {
	local version
	for version in 4.2 3; do
		on "$1" mount --mkdir -t nfs -o "vers=$version,nosharecache,$nfs_options" "server:/export/v${version%.*}" "/v${version%.*}"
	done
	on "$1" mount --mkdir -t nfs -o "vers=3,nosharecache,lookupcache=none,$nfs_options" server:/export/v3-uncached /v3-uncached
	cp /share/vproc.deb "/machines/render$1/var/tmp"
	cp -r /share/inside/plain "/machines/render$1/usr/local/lib"
	printf '%s\n' force-unsafe-io 'path-exclude=/usr/share/doc/*' >"/machines/render$1/etc/dpkg/dpkg.cfg.d/quick"
	on "$1" dpkg --install /var/tmp/vproc.deb
}
for n in $machines; do install_on "$n" & installing+=($!); done
for pid in "${installing[@]}"; do wait "$pid"; done
export FOLDER=/root
on 1 vp cluster plan farm render{1..4} --scratch /v4/scratch --counts-changes --lease-ms 20000 --cores 2 --memory 1G --tag 2-4=far --tag 2=second --tag 3=third --tag 4=fourth
for n in $machines; do
	cp -a "/machines/render1/root/farm/render$n" "/machines/render$n/root"
	on "$n" vpd-setup "render$n"
done
for n in 1 2 3; do on "$n" systemctl enable --now vproc-etcd vpd & done
on 4 systemctl enable --now vpd
wait
await all_up
on 1 vp nodes
