# A job's program waits by inotify for a picture that the job's frame writes to a shared folder, as libraries do: in a thread, or with a
# timeout. Or the picture replaces an older one. It hears of it, or the job fails. Control: both are on one machine.
machines 2
file_server 1 2
cat >watcher <<'END'
#!/usr/bin/python3
import ctypes, select, sys, threading, time
libc, way = ctypes.CDLL(None), sys.argv[1]
events = libc.inotify_init()
assert libc.inotify_add_watch(events, f"files/{way}".encode(), 8) > 0
if way == "thread": threading.Thread(target=time.sleep, args=(99,), daemon=True).start()
open(f"ready-{way}", "w").close()
waits = [0.5] * 10 if way == "timeout" else [5]
print("heard" if any(select.select([events], [], [], seconds)[0] for seconds in waits) else "nothing")
END
chmod +x watcher
mkdir server/{thread,timeout,older}
touch server/older/picture
for way in thread timeout older; do
	try "$way" 30 on 1 vp run --place here -c "./watcher $way &
		(migrate $(either 2 1); until [ -e ready-$way ]; do sleep 0.05; done; echo pixels >files/$way/picture); wait"
	expect_or_failure heard 'inotify, which cannot report'
done
