# A shot is given twenty frames' numbers, and then `--scene=FILE` on the own disk of the machine where it is submitted.
# All its frames read that scene, and none another machine's file of that name. Control: it is given only six numbers.
machines_with_disks 4
for n in 1 2 3 4; do on $n sh -c "echo scene$n >ssd/scene"; done
mkdir shot
cat >shot/render <<'END'
for last; do :; done
for frame in 1 2 3 4 5 6; do (sleep 0.3; cat "${last#--scene=}") & done
wait
END
try shot 15 on 4 env -C shot vp run render $(seq "$(either 20 6)") --scene=/mnt/ssd/scene
expect_or_failure 'scene4 scene4 scene4 scene4 scene4 scene4' own
