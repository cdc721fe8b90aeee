# A script removes an earlier job's stale file from its own disk, which is among `local_places`. Its frames never look there,
# and may run on any machine. Control: there is no such file.
mkdir ssd
plan='--local /mnt/ssd --tag 2=second' machines 2
for n in 1 2; do on $n mount -t tmpfs tmpfs ssd; done
trigger on 1 touch ssd/stale
sleep 0.1
try job 20 on 1 vp run -c 'rm -f ssd/stale; need -t second hostname'
expect 0 render2
