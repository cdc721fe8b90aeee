# A program is in a long read of the job's input file, whose client is stopped. Its node can still be drained. Control: the client runs.
cluster 3
head -c 4M /dev/zero >scene
cat >frame <<'END'
#!/usr/bin/python3 -S
import os, time
os.mkdir("ready")
while not os.path.exists("go"):
    time.sleep(0.05)
os.mkdir("reading")
os.read(0, 4 << 20)
time.sleep(600)
END
chmod +x frame
start job sh -c 'VP_NODE=1 exec vp run --place here -c "migrate 3; exec ./frame" <scene'
await test -e ready
trigger signal STOP job
touch go
await test -e reading
sleep 1
try drain 20 vp drain 3
[ "$status" = 0 ] || fail "$seen"
