# The emulated hardware, which must be the same when the guest is saved and when it is woken.
disks=(server render{1..4})

# emulate GUEST SHARE save|wake OPTION...: the folder SHARE is the guest's /share, and the guest can read the third word.
emulate() {
	local guest=$1 share=$2 purpose=$3 disk drives=() thrown_away=on
	[ "$purpose" = wake ] || thrown_away=off
	for disk in "${disks[@]}"; do drives+=(-drive "file=$guest/$disk.qcow2,if=virtio,cache=unsafe,snapshot=$thrown_away"); done
	TMPDIR=$share timeout --foreground "${LIMIT:-7200}" qemu-system-x86_64 -nodefaults -display none -no-reboot -nic none \
		-accel tcg,thread=multi,tb-size=1024 -cpu SandyBridge,-x2apic,-tsc-deadline -smp 3 -m 6G \
		-kernel "$guest/vmlinuz" -initrd "$guest/initrd.img" "${drives[@]}" -device virtio-rng-pci \
		-append 'root=/dev/vda rw console=ttyS0 mitigations=off tsc=reliable panic=-1 systemd.hostname=server' \
		-virtfs "local,path=$share,mount_tag=share,security_model=none" -fw_cfg "name=opt/purpose,string=$purpose" \
		-serial "file:$share/out/console-$BASHPID.log" "${@:4}"
}
