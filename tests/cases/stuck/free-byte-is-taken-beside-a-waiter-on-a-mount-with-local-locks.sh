# The file server's mounts keep locks to themselves. A program holds one byte of a file until a frame on another machine has locked another
# byte. Beside it, a third waits for the whole file. As on Linux, the free byte can be had. Control: the server keeps the locks.
machines 3
locking=$(either local_lock=all '') file_server 1 2 3
: >server/file
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, sys, time
file = open("files/file", "r+")
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.02)
if sys.argv[1] == "hold":
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)
    open("held", "w").close()
    wait_for("over")
elif sys.argv[1] == "all":
    wait_for("held")
    open("waiting", "w").close()
    fcntl.lockf(file, fcntl.LOCK_EX)
else:
    wait_for("waiting")
    time.sleep(2)
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 2)
    print("got it")
END
chmod +x frame
try shot 20 on 1 vp run --place here -c './frame hold & ./frame all & (migrate $1; exec ./frame other); : >over; wait' shot 2
expect 0 "got it"
