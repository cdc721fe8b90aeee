# `vp drain --deadline` returns, and so does the `vp undrain` after it. Work that then starts on the node is left alone,
# though the link from the operator's workstation to one node was down for a while. The control keeps that link.
machines 4
workstation
cat >frame <<'END'
#!/usr/bin/python3
import os, socket, sys, time
server = socket.create_server(("127.0.0.1", 0))  # So it cannot move.
print("began", flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.1)
END
chmod +x frame
is() { on 1 vp nodes --json | jq -e ".[3].state == \"$1\"" >/dev/null; }
start old on 1 vp run -c 'migrate 4 && exec ./frame old.end'
await said old began
start drain on 9 env VP_NODE=2 vp drain --deadline 5 4
await is draining
trigger drop ip saddr 198.18.0.9 ip daddr 198.18.0.2
touch old.end
finish drain 20
[ "$status" = 0 ] || fail "set-up: $seen"
on 9 env VP_NODE=1 vp undrain 4
await is up
start new on 1 vp run -c 'migrate 4 && exec ./frame new.end'
await said new began
heal
within 20 ended new || true
touch new.end
finish new 10
is up || fail "node 4 is closed again after vp undrain, and the $seen"
expect 0 began
