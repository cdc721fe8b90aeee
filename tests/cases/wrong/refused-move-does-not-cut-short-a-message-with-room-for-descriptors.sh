# A move that is refused does not cut short a recvmsg with MSG_WAITALL that has room for descriptors.
cluster 4
cat >client.py <<'END'
import socket
server = socket.create_connection(("127.0.0.1", 7000))
print("connected", flush=True)
print(server.recvmsg(8, 64, socket.MSG_WAITALL)[0].decode())
END
cat >server.py <<'END'
import os, socket, time
listener = socket.create_server(("127.0.0.1", 7000))
print("listening", flush=True)
client = listener.accept()[0]
client.sendall(b"head")
for _ in range(600):
    if os.path.exists("go"): break
    time.sleep(0.1)
client.sendall(b"tail")
END
start server python3 server.py
await said server listening
start client vp run python3 client.py
await said client connected
sleep 1
trigger try move 20 vp migrate $(vp ps --json | jq -r '.[0] | "\(.pid) \(.node % 4 + 1)"')
touch go
finish client 20
expect 0 "connected headtail"
