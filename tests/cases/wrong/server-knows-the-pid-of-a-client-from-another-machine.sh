# A job's server asks who has connected to its UNIX socket. The client began on another machine, and is told the server's PID too.
machines 2
cat >peer <<'END'
#!/usr/bin/python3
import os, socket, struct, sys, time
link = socket.socket(socket.AF_UNIX)
if sys.argv[1] == "server":
    link.bind("door"); link.listen(); open("ready", "w").close()
    link = link.accept()[0]
else:
    while not os.path.exists("ready"): time.sleep(0.05)
    link.connect("door")
link.send(b"%d" % os.getpid())
pid = struct.unpack("3i", link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
os.write(1, b"%d\n" % (pid == int(link.recv(20))))
open("asked-" + sys.argv[1], "w").close()
while not (os.path.exists("asked-server") and os.path.exists("asked-client")): time.sleep(0.05)
END
chmod +x peer
try shot 30 on 1 vp run --place here -c "./peer server & (migrate $(either 2 1); exec ./peer client); wait"
expect 0 '1 1'
