# A machine's scratch disk was mounted before the file system that now holds its mount point, as with `mount --move`, or a mount
# that an initramfs hands over. Nothing is mounted afterwards, so the daemon starts and stays up. Control: they are mounted in order.
mkdir early srv
scratch=/mnt/srv/scratch machines 2
on 1 vp cluster kill 1 >/dev/null
trigger on 1 mount -t tmpfs tmpfs early
on 1 sh -ec 'mount -t tmpfs tmpfs srv; mkdir srv/scratch'
on 1 mount $(either '--move early' '-t tmpfs tmpfs') srv/scratch
try again 10 on 1 vp cluster restart 1
[ "$status" = 0 ] || fail "the daemon started again $(cat /run/farm/*/private/logs/node-1* | grep -c 'starting again') times, and $seen"
try job 10 on 1 vp run -c 'echo rendered'
expect 0 rendered
