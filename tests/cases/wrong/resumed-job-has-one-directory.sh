# A shot is submitted in `current`, a link to version 1. The link is turned to version 2, and the job is resumed. Whichever of the two
# it runs in, `scene` and `$PWD/scene` must be one file, as in any shell that has just begun. Control: the link stays.
cluster 1
mkdir v1 v2
echo v1 >v1/scene
echo v2 >v2/scene
ln -s v1 current
job=$(cd current && vp run --detach --retry 1 -c 'cat scene "$PWD/scene" "$(pwd)/scene" >/mnt/scenes')
vp wait "$job"
trigger ln -sfn v2 current
try wait 20 vp wait "$(vp resume "$job")"
expect 0 ''
[ "$(sort -u scenes | wc -l)" = 1 ] || fail "status 0, and scene, \$PWD/scene and \$(pwd)/scene were $(xargs <scenes)"
