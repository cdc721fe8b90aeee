# A program makes a temporary file, removed at once as tmpfile does, computes for 13 s, and only then fills it with 40 MiB and closes it.
# Its room comes back, so 5 s later another of that size fits in 64 MiB of scratch. Control: the program fills it before it computes.
mkdir scratch
mount -t tmpfs -o size=64m,mode=1777 tmpfs scratch
start server nfs-like -o noac scratch
await said server mounted
declared='--exact fuse --exact overlay' machines 2
cat >shot.py <<END
import tempfile, time
with tempfile.TemporaryFile() as tiles:
    time.sleep($(either 13.5 0))
    tiles.write(bytes(40 << 20))
    time.sleep($(either 0 13.5))
time.sleep(5)
with tempfile.TemporaryFile() as tiles: tiles.write(bytes(40 << 20))
print("done")
END
try shot 60 on 1 vp run python3 shot.py
expect 0 "done"
