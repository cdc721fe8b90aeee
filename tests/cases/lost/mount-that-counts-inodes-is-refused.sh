# Where each machine numbers the inodes itself, as with sshfs, a frame cannot tell its renamed folder from a new one, and would overwrite that.
# No way of using such a mount gets in, and vp run says what to do even if the script hides the error. Control: the folder is on no such mount.
declared='' machines 2
mkdir server files
options=own_numbers trigger file_server 1 2
on 1 sh -c 'mkdir files/work; echo other >files/work/frame; cp /bin/true files/tool'
ln -s files/work link

refused() {
	try job 20 on 1 "$@"
	if control; then
		[ "$status" = 0 ] || fail "$seen"
		return
	fi
	[[ $status != 0 && $status != none ]] && grep -q '/mnt/files (fuse.*`exact`' job.err || fail "$*: $seen"
	[ "$(cat server/work/frame)" = other ] || fail "$* changed the frame"
}
refused env -C files/work vp run -c 'migrate 2; echo mine >frame'
refused vp run -c '[ -e link/frame ] || : >missed'
[ ! -e missed ] || fail 'vsh took the refusal for a missing file'
refused vp run -c 'files/tool; true'
refused vp run bash -c 'echo mine 2>/dev/null >link/frame; true'
refused vp run bash -c 'exec 3<.; rm -f /dev/fd/3/files/work/frame 2>/dev/null; true'

# A listing of the folder above uses nothing in the mount.
try job 20 on 1 vp run -c 'ls -l /mnt | grep -c files$'
expect 0 1
