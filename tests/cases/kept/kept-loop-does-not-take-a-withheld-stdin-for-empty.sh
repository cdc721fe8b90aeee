# A list of tiles is given to `vp run` on stdin, and a wrapper reads it with `while read`, which takes an error for an end. The frame renders
# them, or fails, as any does under `-o`. Control: the frame is not kept.
cluster 2
echo tile >list
try shot 20 sh -c "vp run need $(either --keep '') --retry 0 -o 1.exr sh -c 'while read tile; do echo \$tile; done >1.exr' <list"
[ "$status" != none ] || fail "$seen"
[[ $status != 0 || $(cat 1.exr) = tile ]] || fail "$seen, and the picture is '$(cat 1.exr)'"
