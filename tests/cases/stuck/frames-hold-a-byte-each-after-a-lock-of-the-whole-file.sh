# A frame locks a whole file, unlocks it, and then holds its own byte. A frame on another
# machine can lock another byte. Control: they run on one machine.
machines 3
file_server 1 2 3
: >server/slots
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, sys, time
file = open("files/slots", "r+")
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.02)
if sys.argv[1] == "hold":
    fcntl.lockf(file, fcntl.LOCK_EX)
    fcntl.lockf(file, fcntl.LOCK_UN)
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)
    open("held", "w").close()
    wait_for("over")
else:
    wait_for("held")
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 2)
    print("locked")
END
chmod +x frame
try shot 15 on 1 vp run --place here -c '(migrate 2; exec ./frame hold) & (migrate $1; exec ./frame try); : >over; wait' shot "$(either 3 2)"
expect 0 locked
