# The file server's mounts keep locks to themselves. Two frames each hold a record and want the other's. One is told of the deadlock, lets
# go and tries again, and both finish. Control: plain Linux, on one such mount.
machines 3
locking=local_lock=all file_server 1 2 3
: >server/file
cat >frame <<'END'
#!/usr/bin/python3
import errno, fcntl, os, sys, time
file, own = open("files/file", "r+"), int(sys.argv[1])
fcntl.lockf(file, fcntl.LOCK_EX, 1, own)
open(f"held{own}", "w").close()
while not os.path.exists(f"held{3 - own}"): time.sleep(0.02)
try:
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 3 - own)
except OSError as error:
    assert error.errno == errno.EDEADLK
    fcntl.lockf(file, fcntl.LOCK_UN)
    fcntl.lockf(file, fcntl.LOCK_EX, 2, 1)
print("done")
END
chmod +x frame
try shot 20 on 1 env PATH="$PATH:/mnt/lib/plain" $(either 'vp run --place here' dash) -c './frame 1 & (migrate $1; exec ./frame 2); wait' shot 2
expect 0 "done done"
