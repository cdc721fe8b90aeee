# The first machine is the file server. The second has mounted its folder, and not used it yet. A job on the first uses that folder.
# Control: the second has looked at it.
machines 2
mkdir -p files/shot
start view on 2 nfs-like -o rw files
await said view mounted
! control || on 2 stat files >/dev/null
sleep 2 # For the first machine to hear of the mount.
try job 20 on 1 vp run --place here ls files
expect 0 shot
