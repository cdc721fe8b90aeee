# A frame has a cache in /tmp, with one file of it open. Its machine is drained and stopped, and the frame goes on with both. Control: no drain.
machines 4
cat >frame <<'END'
#!/usr/bin/python3
import os, time
os.mkdir("/tmp/cache")
print("shader", file=open("/tmp/cache/closed", "w"))
with open("/tmp/cache/open", "w+") as tiles:
    print("first", file=tiles, flush=True)
    print("ready", flush=True)
    while not os.path.exists("go"): time.sleep(0.05)
    print("second", file=tiles)
    tiles.seek(0)
    print(open("/tmp/cache/closed").read() + tiles.read(), end="")
END
chmod +x frame
start shot on 1 vp run -c '(migrate 4; exec ./frame)'
await said shot ready
trigger on 1 vp drain 4
trigger on 4 vp cluster stop 4
touch go
finish shot 20
expect 0 "ready shader first second"
