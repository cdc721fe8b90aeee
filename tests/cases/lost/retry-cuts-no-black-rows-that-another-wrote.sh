# A job's output goes to a file, to which another program appends a row of zeros before the job is lost, and a second row afterwards.
# Both rows are there when the job has been run again. Control: no node fails.
cluster 4
start job env VP_NODE=1 sh -c 'exec "$@" >picture' sh vp run --retry 1 -c '[ $VP_ATTEMPT = 2 ] || migrate 4
	: >begun; until [ -e go ]; do sleep 0.1; done'
await test -e begun
head -c 1000 /dev/zero >>picture
trigger vp cluster kill 4
touch go
finish job 30
echo white >>picture
cmp -s picture <(head -c 1000 /dev/zero; echo white) || fail "the picture has $(stat -c %s picture) bytes of 1006, and $seen"
