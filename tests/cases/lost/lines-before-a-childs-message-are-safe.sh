# A producer writes two lines to a pipe, and its child then prints "all sent". If their node dies after that was seen,
# the reader on another node gets the lines, or at least does not end well without them.
cluster 6
cat >producer.py <<'EOF'
import os, time
time.sleep(2)
os.write(1, b"1\n2\n")
os.close(1)
if os.fork() == 0:
    os.write(2, b"all sent\n")
time.sleep(6)
EOF
cat >shot.sh <<'EOF'
migrate 4
python3 producer.py | { sleep 0.7; migrate $$ 1; migrate 5; until [ -e go ]; do sleep 0.1; done; cat; }
EOF
start job env VP_NODE=1 vp run --place here shot.sh
await grep -q 'all sent' job.err
sleep 1
trigger vp cluster kill 4
touch go
finish job 30
expect_or_failure "1 2" 'killed by node failure'
