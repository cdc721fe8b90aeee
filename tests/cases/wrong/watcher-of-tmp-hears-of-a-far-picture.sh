# A job's program with threads waits by inotify for a picture that the job's frame writes to /tmp,
# on another machine. It hears of it. The control runs on plain Linux.
mkdir files
declared='--exact fuse --exact overlay' scratch=/mnt/files machines 2
cp -a files server
caching=lookupcache=none,noac file_server 1 2
for n in 1 2; do on "$n" vp cluster restart --no-wait "$n"; done
await on 1 vp run -c 'migrate 1 && migrate 2'
cat >watcher <<'END'
#!/usr/bin/python3
import ctypes, select, sys, threading, time
libc = ctypes.CDLL(None)
events = libc.inotify_init()
threading.Thread(target=time.sleep, args=(99,), daemon=True).start()
libc.inotify_add_watch(events, sys.argv[1].encode(), 8)  # IN_CLOSE_WRITE
open("ready", "w").close()
print("heard" if select.select([events], [], [], 5)[0] else "nothing")
END
chmod +x watcher
try shot 30 on 1 $(either 'vp run --place here' "env PATH=/mnt/lib/plain:$PATH sh") -c './watcher $1 &
	(migrate 2; until [ -e ready ]; do sleep 0.05; done; echo pixels >$1/picture); wait' shot /tmp
expect 0 heard
