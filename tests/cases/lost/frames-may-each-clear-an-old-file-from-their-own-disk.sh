# Frames on two machines each remove a stale file of an earlier job's from their own disk, which is among `local_places`.
# Their script never looks there, and the job succeeds. Control: there are no such files.
machines_with_disks 3
for n in 2 3; do trigger on $n touch ssd/stale; done
sleep 0.1
try job 30 on 1 vp run --place here -c 'for n in 2 3; do (migrate $n; rm -f ssd/stale) & done; wait; echo done'
expect 0 'done'
