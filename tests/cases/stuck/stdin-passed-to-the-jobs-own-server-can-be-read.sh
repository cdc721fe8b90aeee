# A program passes its stdin to a server of the same job, as ssh does to its ControlMaster. The server can read it.
cat >server.py <<'EOF'
import os, socket
listener = socket.socket(socket.AF_UNIX)
listener.bind("socket.new")
listener.listen()
os.rename("socket.new", "socket")
client, _ = listener.accept()
client.send(os.read(socket.recv_fds(client, 1, 1)[1][0], 100))
EOF
cat >client.py <<'EOF'
import socket
server = socket.socket(socket.AF_UNIX)
server.connect("socket")
socket.send_fds(server, [b"x"], [0])
print(server.recv(100).decode().strip())
EOF
cat >shot.sh <<'EOF'
python3 server.py </dev/null >server.log 2>&1 &
until [ -S socket ]; do sleep 0.1; done
python3 client.py && wait $!
EOF
cluster 2
try job 10 sh -c "echo scene | $(either 'vp run --place here' dash) shot.sh"
expect 0 scene
