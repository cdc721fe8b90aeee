# A program passes its log to a server outside its job, and is then moved. They still share one offset, so neither overwrites
# the other's line.
cat >server.py <<'END'
import os, socket, time
listener = socket.socket(socket.AF_UNIX)
listener.bind("server.socket")
listener.listen()
print("listening", flush=True)
log = socket.recv_fds(listener.accept()[0], 1, 1)[1][0]
while not os.path.exists("go"): time.sleep(0.1)
os.write(log, b"server\n")
open("written", "w").close()
END
cat >shot.py <<'END'
import os, socket, time
log = os.open("log", os.O_WRONLY | os.O_CREAT)
with socket.socket(socket.AF_UNIX) as link:
    link.connect("server.socket")
    socket.send_fds(link, [b"x"], [log])
os.write(2, b"client %d\n" % os.getpid())
while not os.path.exists("written"): time.sleep(0.1)
os.write(log, b"client\n")
print(open("log").read(), end="")
END
cluster 4
start server python3 server.py
await said server listening
start shot vp run python3 shot.py
await grep -q client shot.err
pid=$(awk '{print $2}' shot.err)
trigger try move 20 vp migrate "$pid" "$(vp ps --pid "$pid" --json | jq '.[0].node % 4 + 1')"
touch go
finish shot 20
expect 0 'server client'
