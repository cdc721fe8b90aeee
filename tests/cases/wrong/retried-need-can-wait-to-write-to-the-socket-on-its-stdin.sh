# Under `need --retry`, a worker greets its parent on the socket pair on its stdin. It has a timeout, so it polls before it sends.
cluster 1
cat >shot.py <<'END'
import socket, subprocess, sys
ours, theirs = socket.socketpair()
worker = "import socket; s = socket.socket(fileno=0); s.settimeout(3); s.sendall(b'ready')"
subprocess.run(["need", *sys.argv[1:], "python3", "-c", worker], stdin=theirs, check=True)
print(ours.recv(100).decode())
END
try shot 15 vp run python3 shot.py $(either '--retry 1' '')
expect 0 ready
