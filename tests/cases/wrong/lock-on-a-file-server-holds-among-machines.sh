# A frame's lock on the file server, or in /tmp, still keeps out a frame on another machine,
# which also sees it when it only asks. Control: both are on one machine.
machines 2
file_server 1 2
cat >holder <<'END'
#!/usr/bin/python3
import fcntl, os, time
files = [open(name, "a") for name in ("files/whole", "files/record", "/tmp/record")]
for step, (whole, record) in enumerate([(fcntl.LOCK_EX,) * 2, (fcntl.LOCK_UN,) * 2]):
    fcntl.flock(files[0], whole)
    for file in files[1:]: fcntl.lockf(file, record)
    open(f"ready{step}", "w").close()
    while not os.path.exists(f"done{step}"): time.sleep(0.05)
END
cat >rival <<'END'
#!/usr/bin/python3
import fcntl, os, struct, time
def refuses(take, name):
    with open(name, "a") as file:
        try: take(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError: return 1
    return 0
def shows(name):
    with open(name, "a") as file:
        return int(fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 0, 0, 0))[0] == fcntl.F_WRLCK)
for step in 0, 1:
    while not os.path.exists(f"ready{step}"): time.sleep(0.05)
    print(refuses(fcntl.flock, "files/whole"), refuses(fcntl.lockf, "files/record"), shows("files/record"), shows("/tmp/record"), sep="")
    open(f"done{step}", "w").close()
END
chmod +x holder rival
try shot 30 on 1 vp run --place here -c "./holder & (migrate $(either 2 1); exec ./rival); wait"
expect 0 "1111 0000"
