# The file server's mounts keep locks to themselves. One job holds an flock and a record lock there. Another job, which runs elsewhere,
# is refused both, and gets both once they are given up. Control: the server keeps the locks.
machines 3
locking=$(either local_lock=all '') file_server 1 2 3
: >server/file
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, struct, sys, time
whole, file = open("files/whole", "a"), open("files/file", "r+")  # On NFS the two kinds of lock meet.
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.02)
def lock(how):
    for call, locked, *bytes in (fcntl.flock, whole), (fcntl.lockf, file, 8, 8):
        try: call(locked, how, *bytes); print("done", flush=True)
        except OSError: print("refused", flush=True)
if sys.argv[1] == "hold":
    lock(fcntl.LOCK_EX)
    open("held", "w").close()
    wait_for("tried")
    lock(fcntl.LOCK_UN)
    open("free", "w").close()
    wait_for("over")
else:
    wait_for("held")
    lock(fcntl.LOCK_EX | fcntl.LOCK_NB)
    kind, *_, pid = struct.unpack("hhqqi4x", fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 8, 8, 0)))
    print("free" if kind == fcntl.F_UNLCK else pid)
    open("tried", "w").close()
    wait_for("free")
    lock(fcntl.LOCK_EX | fcntl.LOCK_NB)
END
chmod +x frame
start first on 1 vp run --place here -c 'migrate 2; exec ./frame hold'
within 20 eval '[ -e held ] || ended first' && [ -e held ] || { finish first 0; fail "$seen"; }
try second 30 on 1 vp run --place here -c 'migrate $1; exec ./frame try' shot 3
expect 0 "refused refused 0 done done"
touch over
finish first 20
expect 0 "done done done done"
