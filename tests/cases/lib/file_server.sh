# file_server MACHINE...: each sees /mnt/server as /mnt/files, through a mount of its own that imitates an NFS client.
# `caching`, `locking` and `options` hold options of tests/rig/nfs_like.cc. Where they are empty, NFS's defaults apply.
# The process that serves machine N's mount is called viewN.
file_server() {
	local n wanted=server=/mnt/server,${caching-lookupcache=none,actimeo=3},${locking:-},${options:-}
	mkdir -p server files
	chmod 1777 server
	for n; do
		start "view$n" on "$n" nfs-like -o "$(tr -s , <<<"$wanted,rw")" files
		await said "view$n" mounted
	done
}

# on_nfs OUTPUT [SHELL...]: in a new folder on the file server, the #! script on stdin prints OUTPUT as a job, or for the control on one machine.
# With SHELLs it is run by each, and has the words of `changes`. tests/debian has this word too, and runs the same cases on real NFS.
on_nfs() {
	local text shell folder shells=("${@:2}")
	text=$(cat)
	if [ ! -e server ]; then
		plan='--cores 2 --tag 2-4=far --tag 2=second --tag 3=third' machines 4
		caching='' locking='' file_server 1 2 3 4
		mark 1 /mnt/files
		await works 1,2,3,4
	fi
	for shell in "${shells[@]:-}"; do
		folder=$(mktemp -d server/XXXX)
		cp lib/changes "$folder"
		install /dev/stdin "$folder/script" <<<"${shell:+#!/bin/$shell$'\n'. ./changes$'\n'}$text"
		try "job$shell" 30 on 1 env -C "files/${folder#*/}" $(either 'vp run' "PATH=/mnt/lib/plain:$PATH") ./script
		expect 0 "$1"
	done
}
