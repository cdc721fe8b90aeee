# A show has a server of its own, mounted inside the farm's files. After a power cut the machines have the outer mount some seconds before
# the show's. A shot there with --detach --retry waits for it, and its picture reaches the show's server. Control: both are there at once.
machines 3
file_server 1 2 3
mkdir show server/show
mount_show() {
	for n in 1 2 3; do
		start "$1$n" on $n nfs-like -o server=/mnt/show,lookupcache=none,actimeo=3,rw files/show
		await said "$1$n" mounted
	done
}
mount_show first
mark 1 /mnt/files /mnt/files/show
job=$(on 1 env -C files/show vp run --detach --retry 2 --output /mnt/log \
	-c '[ $VP_ATTEMPT != 1 ] || { touch /mnt/begun; sleep 100; }; echo rendered >picture')
await test -e begun
for n in 1 2 3; do start "down$n" on $n vp cluster down --keep; done
for n in 1 2 3; do
	await ended "down$n"
	trigger on $n umount --lazy files/show
done
for n in 1 2 3; do start "up$n" on $n vp cluster up; done
for n in 1 2 3; do await ended "up$n"; done
start wait on 1 vp wait "$job"
within 12 ended wait || trigger mount_show second
finish wait 20
[ ! -e server/show/picture ] || fail "the picture is under the bare mount point, and $seen"
[[ $status = 0 && -s show/picture ]] || fail "$seen"
