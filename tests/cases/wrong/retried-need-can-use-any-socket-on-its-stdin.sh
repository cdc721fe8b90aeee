# Under `need --retry`, a worker writes to the socket pair on its stdin, names the peer of a TCP socket, and gets a datagram whole.
cluster 1
cat >shot.py <<'END'
import socket, subprocess, sys
def work(ours, theirs, text):
    ours.send(b"a")
    ours.send(b"b")
    subprocess.run(["need", *sys.argv[1:], "python3", "-c", "import os, socket; " + text], stdin=theirs, check=True)
    print(ours.recv(100).decode())
work(*socket.socketpair(), "os.write(0, os.read(0, 9))")
server = socket.create_server(("127.0.0.1", 0))
client = socket.create_connection(server.getsockname())
work(client, server.accept()[0], "s = socket.socket(fileno=0); s.recv(2, socket.MSG_WAITALL); s.send(s.getpeername()[0].encode())")
work(*socket.socketpair(type=socket.SOCK_DGRAM), "os.write(0, os.read(0, 9))")
END
try shot 15 vp run python3 shot.py $(either '--retry 1' '')
expect 0 'ab 127.0.0.1 a'
