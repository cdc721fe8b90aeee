# On each machine /mnt/ssd is a link to the mount point of its own disk, and `local_places` names the link. A shot is given a scene there.
# All its frames read that scene, and none another machine's file of that name. Control: `local_places` names the mount point.
mkdir disk
ln -s disk ssd
plan="--local $(either /mnt/ssd /mnt/disk)" machines 4
for n in 1 2 3 4; do on $n sh -c "mount -t tmpfs tmpfs disk && echo scene$n >ssd/scene"; done
try shot 15 on 4 vp run -c 'for frame in 1 2 3 4 5 6; do (sleep 0.3; cat "$1") & done; wait' shot /mnt/ssd/scene
expect_or_failure 'scene4 scene4 scene4 scene4 scene4 scene4' local_places
