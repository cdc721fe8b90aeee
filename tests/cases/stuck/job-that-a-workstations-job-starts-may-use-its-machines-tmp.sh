# A shot from a workstation starts a second job, which names a file in the /tmp of the shot's machine. That machine has a node, so the job runs.
# Control: the shot is started on a machine that has a node.
machines 3
workstation
cat >shot <<'END'
for n in 1 2 3 4 5 6; do migrate 1; vp run -c 'touch /tmp/scratch; rm /tmp/scratch; echo ran'; done
END
try shot 25 on $(either 9 1) vp run --place here shot
expect 0 "ran ran ran ran ran ran"
