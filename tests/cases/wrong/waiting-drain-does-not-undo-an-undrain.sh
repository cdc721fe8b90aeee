# One operator's `vp drain --wait` is waiting for a frame when another opens the node. The node stays open, and the drain
# does not say that it is safe to stop. In the control the drain has been ended first.
cluster 4
cat >frame <<'END'
#!/usr/bin/python3
import socket, time
server = socket.create_server(("127.0.0.1", 0))  # So it cannot move.
print("began", flush=True)
time.sleep(600)
END
chmod +x frame
export VP_NODE=1
is() { vp nodes --json | jq -e ".[3].state == \"$1\"" >/dev/null; }
start job vp run -c 'migrate 4 && exec ./frame'
await said job began
start drain vp drain --wait 4
await is draining
if control; then signal KILL drain; fi
vp undrain --timeout 5 4 || true
! within 2 is draining || fail "node 4 is closed again after vp undrain"
finish drain 10
control || expect 1 ""
