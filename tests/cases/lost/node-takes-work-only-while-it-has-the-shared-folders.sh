# Each way in which a machine can differ from the declared folders keeps it from work, `vp nodes` says how, and it works again once that is
# mended, in the same incarnation. No frame writes under a bare mount point. Control: machines that never differ all take work.
# Time limit: 150 s
ignored='' plan='--cores 1 --tag 3=third' machines 3
daemons=$(pgrep -f 'vpd --config')
only() { within 10 works "$(either "$1" 1,2,3)" || fail "not just $1 work: $(on 1 vp nodes)"; }
shows() { on 1 vp nodes | grep -F "$1" >/dev/null; }
says() { control || within 10 shows "$1" || fail "'$1' is not in: $(on 1 vp nodes)"; }
renders() {
	rm -f server/frame.*
	try shot 30 on "$1" vp run -c 'for f in 1 2 3 4 5 6; do need sh -c "sleep 0.2; echo >/mnt/files/frame.$f" & done; wait'
	[[ $status = 0 && $(ls server/frame.* | wc -l) = 6 && -z $(ls files) ]] || fail "$seen"
}

file_server 1 $(either '' '2 3')
! control || mark 1
only 2,3
says 'has not declared /mnt/files: run `vp cluster mark`'
mark 1
only 1
says 'lacks the shared folder /mnt/files'
renders 2
control || ! on 2 vp cluster mark /mnt/files 2>refusal || fail "a bare mount point was marked"
! on 1 victim vp cluster mark --ignore /mnt/files 2>refusal || fail "a user changed the farm's folders"

trigger file_server 2
trigger on 3 mount --bind server files
only 1,2
says 'a file server takes none'
trigger on 3 umount files
trigger file_server 3
only 1,2,3

# A read-only export takes no marker, and only one machine needs it.
mkdir library plates
start plates on 3 nfs-like -o server=/mnt/library,lookupcache=none,rw plates
await said plates mounted
on 3 mount -o remount,bind,ro plates
mark 3 --tag third /mnt/plates
only 1,2,3
[ -z "$(ls -A library)" ] || fail "set-up: the export was written"
try bare 20 on 1 vp run touch plates/stray
[[ $status != 0 && ! -e plates/stray ]] && grep -q 'lacks the shared folder /mnt/plates' bare.err || fail "$seen"
try tagged 20 on 1 vp run -c 'need -t third ls /mnt/plates'
expect 0 ''
trigger on 3 umount --lazy plates
only 1,2
mark 1 --ignore /mnt/plates
only 1,2,3
[ "$(pgrep -f 'vpd --config')" = "$daemons" ] && ! grep -q 'starting again' /run/farm/*/*/*.log || fail "a daemon started again"
