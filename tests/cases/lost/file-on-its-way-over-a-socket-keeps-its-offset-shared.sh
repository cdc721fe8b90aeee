# A program passes its log to a server, and is moved before the server has taken the message. They still share one offset, so
# neither overwrites the other's line.
cat >shot.py <<'END'
import os, socket, time
def await_file(name):
    for _ in range(300):
        if not os.path.exists(name): time.sleep(0.1)
ours, theirs = socket.socketpair()
if os.fork() == 0:
    ours.close()
    await_file("go")
    os.write(socket.recv_fds(theirs, 1, 1)[1][0], b"server\n")
    os._exit(0)
theirs.close()
log = os.open("log", os.O_WRONLY | os.O_CREAT)
socket.send_fds(ours, [b"x"], [log])
ours.close()
os.write(2, b"client %d\n" % os.getpid())
os.wait()
os.write(log, b"client\n")
print(open("log").read(), end="")
END
cluster 4
start shot vp run python3 shot.py
await grep -q client shot.err
pid=$(awk '{print $2}' shot.err)
trigger try move 20 vp migrate "$pid" "$(vp ps --pid "$pid" --json | jq '.[0].node % 4 + 1')"
touch go
finish shot 20
expect 0 'server client'
