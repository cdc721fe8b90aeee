# `cat part && rm part` never loses both, also when the file that `vp run` writes to has no room.
cluster 2
mkdir small
mount -t tmpfs -o size=64k tmpfs small
cat /dev/zero >small/filler 2>/dev/null || true
echo "the only copy" >part
try job 20 sh -c "$(either 'vp run' sh) -c 'cat part && rm part' >small/whole"
[ -s part ] || [ -s small/whole ] || fail "both are lost; $seen"
