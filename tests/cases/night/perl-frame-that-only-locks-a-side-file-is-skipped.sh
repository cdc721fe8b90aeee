# A `need -o` in Perl takes a flock on the file that its script opens with `9>lock`, and writes nothing to it. `vp resume` does not
# render it again. Control: the program `flock` takes the lock.
cluster 2
cat >render <<END
$(either "perl -e 'open(LOCK, q(>&=9)) && flock(LOCK, 2) or die'" 'flock 9') || exit
echo rendered >>runs
echo rendered >picture
END
echo 'need -o picture sh render 9>lock' >shot.sh
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job"
vp resume "$job"
try shot 15 vp wait "$job"
output=$(paste -sd' ' runs) seen+=", and its frame said '$output'"
expect 0 rendered
