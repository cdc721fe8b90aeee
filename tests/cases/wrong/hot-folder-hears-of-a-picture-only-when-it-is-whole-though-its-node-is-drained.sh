# A watcher takes each picture from a folder when its writer closes it (inotify's IN_CLOSE_WRITE). A drain of the writer's node
# does not make it take half a picture. Control: no drain.
cat >watch <<'END'
#!/usr/bin/python3
import ctypes, os, sys
libc = ctypes.CDLL(None)
events = libc.inotify_init()
assert libc.inotify_add_watch(events, b"hot", 8) > 0
print("watching", file=sys.stderr, flush=True)
os.read(events, 4096)
print(open("hot/picture").read(), end="")
END
chmod +x watch
mkdir hot
cluster 3
export VP_NODE=1
start watcher ./watch
await grep -q watching watcher.err
start job vp run --place here -c 'migrate 2; exec 3>hot/picture; echo top >&3; echo begun; until [ -e go ]; do sleep 0.1; done; echo bottom >&3'
await said job begun
trigger timeout 5 vp drain 2 || true
sleep 1
touch go
finish watcher 10
expect 0 'top bottom'
