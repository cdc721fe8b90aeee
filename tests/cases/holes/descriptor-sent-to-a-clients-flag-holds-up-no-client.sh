# Another user sends a descriptor whose close lingers to the socket by which `vp run` shows that it lives. `vp run` still returns
# when its job has ended. Control: the descriptor does not linger.
cluster 2
start shot victim vp run -c 'echo ready; until [ -e go ]; do sleep 0.1; done; echo done'
await said shot ready
cat >attack.py <<'END'
import array, re, socket, struct, sys, time
listener = socket.create_server(("127.0.0.1", 0))
line = socket.create_connection(listener.getsockname())
line.setblocking(False)
try:
    while True: line.send(bytes(65536))
except BlockingIOError: pass
if sys.argv[1] == "lingers": line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 100000))
for name in re.findall(r"@(vproc/client/\d+)", open("/proc/net/unix").read()):
    try: socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendmsg([b"x"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [line.fileno()]))], 0, "\0" + name)
    except BrokenPipeError: print("sent, and refused", flush=True)
    line.close()
    print("sent", flush=True)
time.sleep(1000)
END
start attack attacker python3 attack.py "$(either lingers closes)"
await said attack sent
touch go
finish shot 10
expect 0 "ready done"
