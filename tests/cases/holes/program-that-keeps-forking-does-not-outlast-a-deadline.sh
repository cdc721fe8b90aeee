# An ordinary user's program holds a socket, and ten times a second forks and lets the parent exit. `vp drain --deadline 3` still empties
# the node in time, "whatever that takes". Control: it does not fork.
cluster 5
cat >hop.py <<END
import os, socket, time
held = socket.create_server(("127.0.0.1", 0))
print("begun", flush=True)
while True:
    time.sleep(0.1)
    if $(either 'os.fork()' False): os._exit(0)
END
VP_NODE=1 start job attacker vp run --place here -c 'migrate 2 && exec python3 hop.py'
await said job begun
try drain 15 vp drain --deadline 3 2
expect 0 ""
