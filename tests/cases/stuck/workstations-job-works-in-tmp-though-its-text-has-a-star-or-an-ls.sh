# From a workstation, a text goes to /tmp for its scratch, and uses no file that is there. It runs, whatever else either /tmp holds.
# Control: the job is started on a machine that has a node.
machines 2
workstation
for n in 1 2 9; do on $n touch /tmp/unrelated; done
mkdir frames
touch frames/1
from=$(either 9 1)
try sum 10 on $from vp run -c 'cd /tmp; echo $((2 * 3))'
expect 0 6
try choice 10 on $from vp run -c 'cd /tmp; case $HOME in /x) ;; *) echo other ;; esac'
expect 0 other
try list 10 on $from vp run -c 'cd /tmp; ls /mnt/frames'
expect 0 1
try sorted 10 on $from vp run -c 'find frames -type f -exec sort -T /tmp {} +'
expect 0 ""
