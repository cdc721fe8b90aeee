# A watcher forks and ends, and its child reads the events of an append to a shared log. Each names the watch that the program made.
# The control runs on plain Linux.
machines 2
caching='' file_server 1 2
mkdir server/logs
: >server/logs/log
cat >frame.py <<'END'
import ctypes, os, select, struct, signal, threading, time
libc, in_modify, in_close_write = ctypes.CDLL(None), 2, 8
events = libc.inotify_init()
own = libc.inotify_add_watch(events, b"files/logs", in_modify | in_close_write)
os.system("echo line >>files/logs/log")
if os.fork(): time.sleep(3); os._exit(0)
os.system("echo line >>files/logs/log")
heard = set()
while select.select([events], [], [], 4)[0]:
    data = os.read(events, 4096)
    while data:
        watch, mask, _, size = struct.unpack_from("iIII", data)
        heard.add("own" if watch == own else f"unknown watch {watch}")
        data = data[16 + size:]
print(*sorted(heard))
END
try job 30 on 1 $(either 'vp run --place here' "env PATH=/mnt/lib/plain:$PATH sh") -c "exec 3>>files/logs/log; sh -c 'python3 frame.py | cat' 3>&- | cat"
expect 0 own
