# A program has three connections to a listed server: with bytes unread and a timeout, through IPv6's calls, and under an
# edge-triggered epoll. It is moved by force, and again before it has noticed. It reads those bytes, and then finds each
# connection reset. Control: it is not moved, and the server is killed.
licence_farm 3
cat >client.py <<'END'
import os, select, socket, struct, time
plain, wide, polled = (socket.create_connection((host, 5053)) for host in ("lic1", "::ffff:198.18.0.9", "lic1"))
timeout = struct.pack("ll", 7, 0)
plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeout)
plain.recv(2), wide.recv(99), polled.recv(99)
polled.setblocking(False)
poller = select.epoll()
poller.register(polled, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)
poller.poll()
print("ready", flush=True)
while not os.path.exists("go"):
    time.sleep(0.05)
def is_lost(server):
    try:
        return server.recv(99) == b""
    except ConnectionResetError:
        return True
assert plain.getsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, len(timeout)) == timeout
assert wide.getsockopt(socket.SOL_SOCKET, socket.SO_DOMAIN) == socket.AF_INET6 and not os.get_blocking(polled.fileno())
print(plain.recv(99).strip().decode(), is_lost(plain), is_lost(wide), bool(poller.poll(5)), is_lost(polled), os.uname().nodename)
END
start job on 1 vp run --place here python3 client.py
await said job ready
pid=$(pid_of_python)
trigger await on 1 vp migrate --force "$pid" 2
trigger on 1 vp migrate "$pid" 3 || fail "it cannot move with connections that are cut already"
trigger within 5 eval '[ "$(grep -c ^in licences.out)" = 3 ]' || fail "the server said: $(paste -sd' ' licences.out)"
! control || signal KILL licences
touch go
finish job 20
expect 0 "ready anted True True True True render$(either 3 1)"
