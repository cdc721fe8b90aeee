# One frame holds bytes 100 to 399 of a file for writing, and all from 5000 on for
# reading. A frame on another machine is refused just the locks that would clash on one. Control: they run on one machine.
machines 3
file_server 1 2 3
: >server/file
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, struct, sys, time
file = open("files/file", "r+")
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.02)
if sys.argv[1] == "hold":
    fcntl.lockf(file, fcntl.LOCK_EX, 300, 100)
    fcntl.lockf(file, fcntl.LOCK_SH, 0, 5000)
    open("held", "w").close()
    wait_for("over")
    sys.exit()
wait_for("held")
for kind, start, size in [("w", 0, 100), ("w", 0, 101), ("r", 399, 1), ("w", 400, 4600), ("w", 400, 4601), ("r", 400, 0), ("w", 1 << 62, 1), ("r", 0, 0)]:
    lock = struct.pack("hhqqi4x", fcntl.F_WRLCK if kind == "w" else fcntl.F_RDLCK, 0, start, size, 0)
    seems_free = struct.unpack("hhqqi4x", fcntl.fcntl(file, fcntl.F_GETLK, lock))[0] == fcntl.F_UNLCK
    try:
        fcntl.fcntl(file, fcntl.F_SETLK, lock)
        print("free" if seems_free else "taken-though-held")
    except BlockingIOError:
        print("refused-though-free" if seems_free else "held")
    fcntl.lockf(file, fcntl.LOCK_UN)
END
chmod +x frame
try shot 30 on 1 vp run --place here -c '(migrate 2; exec ./frame hold) & (migrate $1; exec ./frame try); : >over; wait' shot "$(either 3 2)"
expect 0 "free held held free held free held held"
