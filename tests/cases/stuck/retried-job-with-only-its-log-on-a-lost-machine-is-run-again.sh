# A shot with --detach --retry has nothing on its machine's own disk but its log. That machine goes for good. After a minute or so
# the shot is run again on another. Control: the log is on the shared disk.
# Time limit: 150 s
machines_with_disks 4
job=$(on 4 vp run --detach --retry 2 --place here --output "$(either /mnt/ssd/log /mnt/log)" -c '[ "$VP_ATTEMPT" != 1 ] || { migrate 4; touch begun; sleep 1000; }; echo rendered >picture')
await test -e begun
on 4 vp cluster down --keep
try end 90 on 1 vp wait "$job"
[[ $status = 0 && -s picture ]] || fail "$seen"
