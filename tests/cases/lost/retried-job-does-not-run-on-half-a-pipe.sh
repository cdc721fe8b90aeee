# `vp run --retry` cannot give a second attempt what the first has read from a pipe. So it does not end with status 0
# on what is left.
cluster 6
cat >shot.sh <<'END'
[ -e begun ] || migrate 4
while read -r frame; do rendered="$rendered $frame"; echo "$frame" >>begun; sleep 1; done
echo $rendered
END
start job sh -c 'seq 6 | VP_NODE=1 vp run --retry 1 --place here shot.sh'
await grep -qs 3 begun
trigger vp cluster kill 4
finish job 40
expect_or_failure "1 2 3 4 5 6" 'cannot be given to it a second time'
