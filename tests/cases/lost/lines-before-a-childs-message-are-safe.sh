# A shell writes two lines to a pipe, and its child then prints "all sent". If their node dies after that was seen,
# the reader on another node gets the lines, or at least does not end well without them.
cluster 6
cat >shot.sh <<'END'
migrate 4
{ sleep 2; echo 1; echo 2; (echo all sent >&2); sleep 6; } |
	{ sleep 0.7; migrate $$ 1; migrate 5; until [ -e go ]; do sleep 0.1; done; cat; }
END
start job env VP_NODE=1 vp run --place here shot.sh
await grep -q 'all sent' job.err
sleep 1
trigger vp cluster kill 4
touch go
finish job 30
expect_or_failure "1 2"
