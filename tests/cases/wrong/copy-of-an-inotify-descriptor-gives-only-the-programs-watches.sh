# A frame reads its inotify events through a copy of the descriptor, while its child appends to a shared log. Each event names the frame's watch.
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
events = os.dup(events)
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
try job 30 on 1 $(either 'vp run --place here' "env PATH=/mnt/lib/plain:$PATH sh") -c "exec 3>>files/logs/log; python3 frame.py 3>&-"
expect 0 own
