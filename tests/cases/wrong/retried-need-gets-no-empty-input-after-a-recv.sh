# An attempt takes its scene from the socket pair on its stdin with `recv`, and fails. There is then no retry, and the job fails.
cluster 1
cat >worker.py <<END
import os, socket, sys
scene = socket.socket(fileno=0).recv(100)
if int(os.environ["VP_ATTEMPT"]) < $(either 2 1):
    sys.exit(1)
print("rendered", scene.decode())
END
cat >shot.py <<'END'
import socket, subprocess, sys
ours, theirs = socket.socketpair()
ours.sendall(b"dragon")
ours.shutdown(socket.SHUT_WR)
sys.exit(subprocess.call(["need", "--retry", "1", "--on", "fail", "python3", "worker.py"], stdin=theirs))
END
try shot 15 vp run python3 shot.py
expect_or_failure 'rendered dragon' 'its streams cannot be put back'
