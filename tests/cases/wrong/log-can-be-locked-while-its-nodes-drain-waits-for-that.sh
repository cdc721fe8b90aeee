# A frame opens a log for appending, and is moved to another machine. The node that it left is being drained, and waits for a sibling
# that cannot move, and that waits for the frame. The frame takes an open file's record lock on the log. Control: there is no drain.
machines 5
set -- $(on 1 vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, socket, struct, sys, time
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.02)
log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(log, b"begun\n")
if sys.argv[1] == "sitter":
    port = socket.create_server(("127.0.0.1", 0))
    open("sitting", "w").close()
    wait_for("leave")
    sys.exit()
with open("pid", "w") as file: print(os.getpid(), file=file)
wait_for("go")
try:
    fcntl.fcntl(log, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
    os.write(log, b"locked\n")
    print("locked")
except OSError as error: print(error.strerror)
open("tried", "w").close()
END
chmod +x frame
start shot on "$2" vp run --place here -c "(migrate $1; exec ./frame sitter) & until [ -e sitting ]; do sleep 0.05; done; (migrate $1; exec ./frame mover); wait"
await test -s pid
on "$2" vp migrate "$(cat pid)" "$2"
trigger start drain on "$2" vp drain "$1"
trigger await eval "on $2 vp nodes | grep -q draining"
touch go
within 40 test -e tried || fail "the frame has not got its lock"
touch leave
finish shot 30
expect 0 locked
