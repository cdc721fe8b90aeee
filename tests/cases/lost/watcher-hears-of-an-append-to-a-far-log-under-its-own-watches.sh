# A frame watches a log and its folder, and its child appends to the log, which the script has open on another machine. Each watch gives
# IN_MODIFY, with its own number and the right name. The control runs on plain Linux.
plan='--tag 2=second' machines 2
caching='' file_server 1 2
mkdir server/logs
: >server/logs/log
cat >frame.py <<'END'
import ctypes, os, select, struct
libc, in_modify = ctypes.CDLL(None), 2
events = libc.inotify_init()
watches = {libc.inotify_add_watch(events, path, in_modify): kind for kind, path in [("file", b"files/logs/log"), ("folder", b"files/logs")]}
os.system("echo line >>files/logs/log")
heard = set()
while len(heard) < 2 and select.select([events], [], [], 15)[0]:
    data = os.read(events, 4096)
    while data:
        watch, mask, _, size = struct.unpack_from("iIII", data)
        heard.add(f"{watches[watch]}:{mask}:" + data[16:16 + size].rstrip(b"\0").decode())
        data = data[16 + size:]
print(*sorted(heard))
END
try job 60 on 1 $(either 'vp run' "env PATH=/mnt/lib/plain:$PATH sh") -c "exec 3>>files/logs/log; need -t second python3 frame.py 3>&-"
expect 0 "file:2: folder:2:log"
