# Two programs append to a log on a file server. One is moved, and the node of the other, which cannot move, is being drained. The one that
# has moved gets a record lock through the opening that they share, and through its own. Control: there is no drain.
# Time limit: 120 s
machines 5
file_server 1 2 3 4 5
set -- $(on 1 vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >frame.py <<'END'
import fcntl, os, socket, struct, sys, time
def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.02)
def open_log():
    return os.open("files/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
def lock(log, how):
    try:
        fcntl.fcntl(log, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", how, 0, 0, 0, 0))
        return "granted"
    except OSError:
        return "refused"
shared = open_log()
if os.fork():
    port = socket.create_server(("127.0.0.1", 0))
    os.mkdir("sitting")
    wait_for("second")
    os.write(shared, b"2\n")
    os.mkdir("third")
    sys.exit(os.wait()[1])
own = open_log()
wait_for("sitting")
with open("pid", "w") as file:
    print(os.getpid(), file=file)
wait_for("go")
print(result := lock(shared, fcntl.F_WRLCK))
if result == "granted":
    lock(shared, fcntl.F_UNLCK)
print(lock(own, fcntl.F_WRLCK))
os.write(own, b"1\n")
os.mkdir("second")
wait_for("third")
os.write(own, b"3\n")
lock(own, fcntl.F_UNLCK)
os.write(shared, b"4\n")
END
start shot on "$2" vp run --place here -c "(migrate $1; exec python3 frame.py)"
await test -s pid
on "$2" vp migrate "$(cat pid)" "$2"
trigger start drain on "$2" vp drain "$1"
trigger await eval "on $2 vp nodes | grep -q draining"
touch go
finish shot 45
expect 0 "granted granted"
[ "$(xargs <server/log)" = "1 2 3 4" ] || fail "the log has '$(xargs <server/log)'"
