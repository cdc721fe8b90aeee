# A script that looks at `$?` after `echo` keeps its part if the disk of `vp run`'s output is full.
cluster 2
mkdir small
mount -t tmpfs -o size=64k tmpfs small
cat /dev/zero >small/filler 2>/dev/null || true
echo "the only copy" >part
printf '%s\n' 'read line <part' 'echo "$line"' '[ $? != 0 ] || rm part' >shot
try job 20 sh -c "$(either 'vp run' dash) shot >small/whole"
[ -s part ] || fail "both are lost; $seen"
