# `cat part && rm part` never loses both, also when the disk of `vp run`'s output fills just before the end of the part.
cluster 2
mkdir small
mount -t tmpfs -o size=8m tmpfs small
head -c $(((8 << 20) + 1)) /dev/zero >part
try job 20 sh -c "$(either 'vp run' sh) -c 'cat part && rm part' >small/whole"
[ -s part ] || fail "the part is gone, and the whole lacks its end; $seen"
