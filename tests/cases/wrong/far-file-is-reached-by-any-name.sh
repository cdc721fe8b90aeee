# A frame opens and alters its redirected output, which is another node's file, by every kind of name. Each call reaches the file itself.
# Control: the frame runs on the script's node.
cat >frame.py <<'END'
import ctypes, os, struct
call = ctypes.CDLL(None).syscall
CREAT, FCHOWNAT, OPENAT2, AT_EMPTY_PATH = 85, 260, 437, 0x1000
os.symlink("/dev/stdout", "link")
folder = os.open("/dev/fd", os.O_RDONLY)
emptying = os.O_WRONLY | os.O_TRUNC
ways = {
    "link": lambda: os.open("link", emptying),
    "thread": lambda: os.open("/proc/thread-self/fd/1", emptying),
    "folder": lambda: os.open("1", emptying, dir_fd=folder),
    "creat": lambda: call(CREAT, b"/dev/stdout", 0o666),
    "openat2": lambda: call(OPENAT2, -100, b"/dev/stdout", struct.pack("QQQ", emptying, 0, 0), 24),
    "truncate": lambda: os.truncate("link", 0),
}
for name, way in ways.items():
    os.write(1, b"draft")
    way()
    assert os.stat("out").st_size == 0, name
os.chmod("link", 0o640)
os.utime("/dev/stdout", (5, 5))
assert call(FCHOWNAT, 1, b"", 7, 8, AT_EMPTY_PATH) == 0
END
cluster 2
folder=$(printf 'long-name-of-a-folder/%.0s' 1 2 3 4 5)
mkdir -p "$folder"
cp frame.py "$folder"
for place in . "$folder"; do
	try job 30 env VP_NODE=1 vp run --place here -c "cd $place; (migrate $(either 2 1); exec python3 frame.py) >out && stat -c '%a %Y %u:%g' out"
	expect 0 '640 5 7:8'
done
