# A frame watches a shared folder, and writes once to each of its 300 files. It hears of 300 writes. The control runs on plain Linux.
machines 2
caching='' file_server 1 2
mkdir server/tiles
touch server/tiles/{0..299}
cat >frame.py <<'END'
import ctypes, os, select, time
libc, in_modify, event_size = ctypes.CDLL(None), 2, 32
events = libc.inotify_init()
libc.inotify_add_watch(events, b"files/tiles", in_modify)
for tile in range(300):
    with open(f"files/tiles/{tile}", "r+") as file:
        file.write("x")
    time.sleep(0.02)
heard = 0
while select.select([events], [], [], 2)[0]:
    heard += len(os.read(events, 4096)) // event_size
print(heard)
END
try job 40 on 1 $(either 'vp run' env) python3 frame.py
expect 0 300
