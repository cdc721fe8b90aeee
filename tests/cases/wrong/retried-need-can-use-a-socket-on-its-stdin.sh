# A launcher gives its worker one end of a socket pair as stdin. Under `need --retry` the worker can use it as a socket, as it can under `need`.
cluster 1
cat >worker.py <<'END'
import socket
launcher = socket.socket(fileno=0)
launcher.sendall(launcher.recv(100).upper())
END
cat >shot.py <<'END'
import socket, subprocess, sys
ours, theirs = socket.socketpair()
worker = subprocess.Popen(["need", *sys.argv[1:], "python3", "worker.py"], stdin=theirs)
theirs.close()
ours.sendall(b"scene")
if worker.wait() != 0:
    sys.exit(1)
print(ours.recv(100).decode())
END
try shot 15 vp run python3 shot.py $(either '--retry 1' '')
expect 0 SCENE
