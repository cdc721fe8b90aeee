# `vp run` refuses a script with no `#!` whose lines end as on Windows. So does `vp resume`, if the script was mended in such an editor:
# it must not give 0 with its pictures under other names. Control: the script is saved with Unix line ends.
cluster 3
printf 'exit 1\n' >shot
job=$(vp run --detach --retry 0 --output log ./shot)
try first 10 vp wait "$job"
expect 1 ''
printf 'frame=7\necho whole >picture.$frame.exr\n' >shot
trigger sed -i 's/$/\r/' shot
try resume 10 vp resume "$job"
[ "$status" != 0 ] || try second 10 vp wait "$output"
trigger test "$status" != 0 || [ -e picture.7.exr ] || fail "it wrote $(ls -b picture*), and $seen"
! control || [ -e picture.7.exr ] || fail "$seen"
