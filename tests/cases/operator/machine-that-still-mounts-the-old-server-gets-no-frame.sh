# The operator moves a declared folder to another server as shared-paths.md says: copies it with its marker, mounts the new one, and marks it again.
# One machine was switched off meanwhile, and returns with the old mount. A shot that gives 0 has all its pictures on the new server.
# Control: that machine mounts the new server too.
remount() {
	on "$1" umount -l files
	start "view$1" on "$1" nfs-like -o "server=/mnt/$2,lookupcache=none,actimeo=3,rw" files
	await said "view$1" mounted
}
ignored='' plan='--cores 2' machines 4
file_server 1 2 3 4
mark 1 /mnt/files
await works 1,2,3,4

on 4 vp cluster stop 4 >/dev/null
cp -a server new-server
for n in 1 2 3; do remount $n new-server; done
mark 1 /mnt/files
await works 1,2,3
remount 4 "$(either server new-server)"
on 4 vp cluster up >/dev/null || true
await all_up 4
within 5 works 1,2,3,4 || true

try shot 40 on 1 vp run need --each 1-8 -o '/mnt/files/{}.exr' sh -c 'sleep 2; hostname >/mnt/files/{}.exr'
pictures=$(find new-server -name '*.exr' | wc -l)
[ "$status: $pictures" = '0: 8' ] ||
	fail "$seen; the new server has $pictures of 8 pictures, and the old one $(find server -name '*.exr' | wc -l)"
