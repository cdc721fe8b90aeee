# A frame that is tied to its machine opens a log, which a process on another machine has open too. It can do with that
# descriptor all that it can on Linux.
machines 2
cat >frame.py <<'END'
import fcntl, mmap, os, socket
own = open("/run/own", "w")
with open("log", "a+") as log:
    fd = log.fileno()
    os.write(fd, b"line\n")
    os.fchmod(fd, 0o640)
    os.fchown(fd, -1, os.getgid())
    os.posix_fallocate(fd, 0, 5)
    os.utime(fd, (5, 7))
    os.fsync(fd)
    print(oct(os.stat("log").st_mode & 0o777), int(os.stat("log").st_mtime), os.fstat(fd).st_size, os.fstat(fd).st_nlink)
    print(mmap.mmap(fd, 0, prot=mmap.PROT_READ)[:4].decode())
    locked = open("log", "r+")
    fcntl.lockf(locked, fcntl.LOCK_EX)
    os.fchmod(fd, 0o600)
END
try shot 30 on 1 vp run --place here -c "exec 3>>log; (exec 3>&-; migrate $(either 2 1); exec python3 frame.py)"
expect 0 "0o640 7 5 1 line"
