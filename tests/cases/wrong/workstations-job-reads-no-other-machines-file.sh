# A workstation's job that is given a local path inside an argument reads the workstation's file, or is refused.
machines 3
workstation
for n in 1 2 3 9; do on $n sh -c "echo scene of $n >/tmp/scene"; done
echo scene of the farm >scratch/tmp/scene
if control; then try job 20 on 9 vp run cat /tmp/scene; else try job 20 on 9 vp run dd if=/tmp/scene status=none; fi
[ "$status" != 0 ] || expect 0 "scene of 9"
