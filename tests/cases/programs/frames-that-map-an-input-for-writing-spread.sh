# Frames map an input on the file server for writing, as numpy.memmap does unless it is told otherwise, and a cache that their job has made
# in a hidden folder. They stay on their own machines. Control: they map neither.
machines 3
file_server 1 2 3
mkdir server/.cache
head -c 4096 /dev/zero >server/scene
cat >frame <<'END'
#!/usr/bin/python3
import mmap, os, socket, sys, time
maps = [mmap.mmap(os.open(name, os.O_RDWR), 0) for name in sys.argv[2:]]
open(f"host{sys.argv[1]}", "w").write(socket.gethostname() + "\n")
while not all(os.path.exists(f"host{n}") for n in (1, 2, 3)): time.sleep(0.05)
END
chmod +x frame
try shot 30 on 1 vp run --place here -c 'head -c 4096 /dev/zero >files/.cache/index
for n in 1 2 3; do (migrate $n; exec ./frame $n "$@") & done; wait; sort -u host? | wc -l' shot $(either "files/scene files/.cache/index" "")
expect 0 3
