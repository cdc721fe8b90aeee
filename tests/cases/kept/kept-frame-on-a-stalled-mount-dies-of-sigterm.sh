# A kept frame looks at a file on a mount that has stalled. SIGTERM ends it all the same, as on Linux. Control: the mount answers.
declared='--exact fuse --exact overlay' plan='--cores 1 --tag 2=far' machines 2
caching=actimeo=0 file_server 1 2
start shot on 1 vp run --place here -c 'need --keep --retry 0 -t far python3 -c "
import os, time
open(\"begun\", \"w\")
while not os.path.exists(\"stalled\"): time.sleep(0.1)
open(\"looking\", \"w\")
os.path.exists(\"files/scene\")
time.sleep(600)" & until [ -e looking ]; do sleep 0.1; done; sleep 0.5; kill $!; wait $!; echo $?'
await test -e begun
trigger signal STOP view2
touch stalled
finish shot 20
signal CONT view2
expect 0 143
