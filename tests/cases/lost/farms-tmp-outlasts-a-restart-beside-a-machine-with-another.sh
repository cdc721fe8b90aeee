# Of two machines, one has a disk of its own in place of `scratch`, and rightly takes no work. The sound one's daemon is down for a
# few seconds. Afterwards a job submitted there finds the farm's /tmp as it was, or fails aloud. Control: it is not stopped.
machines 2
on 2 vp cluster stop 2 >/dev/null
on 2 mount -t tmpfs tmpfs scratch
on 2 vp cluster restart 2 >/dev/null
await all_up 2
on 1 vp run --place here -c 'touch /tmp/$1' shot kept
trigger on 1 vp cluster stop 1 >/dev/null
sleep 5
trigger try again 30 on 1 vp cluster restart 1
await all_up 2
sleep 8
try job 20 on 1 vp run --place here -c '[ -e /tmp/$1 ] && echo there || echo "missing on $(hostname)"' shot kept
on 1 vp nodes
expect 0 there
