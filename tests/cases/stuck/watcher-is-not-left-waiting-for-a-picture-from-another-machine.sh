# A job's program waits by inotify for a picture that the job's frame writes to a shared folder. It hears of it, or the job fails.
# Control: both are on one machine.
machines 2
file_server 1 2
cat >watcher <<'END'
#!/usr/bin/python3
import ctypes, os, select
libc = ctypes.CDLL(None)
events = libc.inotify_init()
assert libc.inotify_add_watch(events, b"files", 8) > 0
open("ready", "w").close()
print("heard" if select.select([events], [], [], 5)[0] else "nothing")
END
chmod +x watcher
try shot 30 on 1 vp run --place here -c "./watcher & (migrate $(either 2 1); until [ -e ready ]; do sleep 0.05; done; echo pixels >files/picture); wait"
expect_or_failure heard 'inotify, which cannot report'
