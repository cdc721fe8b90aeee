# A shot's scene is on the disk of the machine where it is submitted, and its frames name that with -i. A resume renders none of them again,
# until that scene is edited. Control: the scene is shared.
machines_with_disks 3
scene=$(either /mnt/ssd/scene /mnt/scene)
on 3 sh -c "echo old >$scene"
echo 'for f in 1 2 3 4 5 6; do need -i $1 -o $f.exr sh -c "cat $1 >$f.exr; echo >>renders" & done; wait' >shot
job=$(on 3 vp run --detach --retry 0 shot "$scene")
on 3 vp wait "$job"
try resume 30 on 3 sh -c "vp wait \$(vp resume $job) && wc -l <renders"
expect 0 6
on 3 sh -c "echo new >$scene"
try edited 30 on 3 sh -c "vp wait \$(vp resume $job) && wc -l <renders && sort -u ./*.exr"
expect 0 '12 new'
