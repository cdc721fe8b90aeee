# After `vp run --retry 1 shot >report`, the script's heading is there once, though its node failed after a frame had finished,
# or else the job fails and names the file. The control loses no node.
vp cluster up --nodes 4 --cores 2 >/dev/null
cat >shot <<'END'
echo heading
need -o 1.exr sh -c 'echo picture >1.exr; echo frame1'
[ "$VP_ATTEMPT" != 1 ] || migrate 4
: >halfway
until [ -e go ]; do sleep 0.1; done
END
start job sh -c 'VP_NODE=1 exec vp run --retry 1 shot >report'
await test -e halfway
trigger vp cluster kill 4
touch go
finish job 40
output=$(paste -sd' ' report) seen="the job gave status $status, and the report has '$output'"
expect_or_failure "heading frame1" "/report holds repeated output"
control || grep -q "attempt 2" job.err || fail "it was not run again: $seen"
