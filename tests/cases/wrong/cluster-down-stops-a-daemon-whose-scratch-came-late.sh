# A daemon starts before its scratch folder can be found, and takes work once it can. `vp cluster down` then "leaves nothing running".
# Control: it had its scratch all along.
mkdir files
scratch=/mnt/files/scratch machines 4
node4() { on 1 vp nodes --json | jq -e ".[3] | $1" >/dev/null; }
trigger on 4 mount -t tmpfs tmpfs files
on 4 vp cluster restart 4
trigger on 4 umount files
await node4 '.state == "up" and .role == "worker"'
try down 20 on 4 vp cluster down
[ "$status" != 0 ] || within 10 node4 '.state == "down"' || fail "$seen, but the node is still up, and takes work"
