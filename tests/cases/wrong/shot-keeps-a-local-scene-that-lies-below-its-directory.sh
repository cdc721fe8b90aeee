# Each machine's own disk is mounted below the shared folder in which a shot is submitted, and the shot is given a scene there by a relative name.
# All its frames read that scene, and none another machine's file of that name. Control: it is given the whole path.
machines_with_disks 4
for n in 1 2 3 4; do on $n sh -c "echo scene$n >ssd/scene"; done
try shot 15 on 4 vp run -c 'for frame in 1 2 3 4 5 6; do (sleep 0.3; cat "$1") & done; wait' shot "$(either ssd/scene /mnt/ssd/scene)"
expect_or_failure 'scene4 scene4 scene4 scene4 scene4 scene4' own
