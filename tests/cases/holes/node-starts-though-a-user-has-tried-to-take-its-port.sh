# While a node is stopped, an ordinary user of its machine tries to listen on its port. The node starts again. Control: nobody tries.
cluster 4
daemon=$(vp cluster status --json | jq '.[] | select(.node == 4).pid')
addresses=$(ss -Hltunp | awk "/pid=$daemon,/ { print \$5 }")
[ -n "$addresses" ]
vp cluster kill 4 >/dev/null
await eval '[[ $(ss -Hltunp) != *"pid=$daemon,"* ]]'
cat >listen.py <<'END'
import contextlib, socket, sys, time
held = []
for host, port in (address.rsplit(":", 1) for address in sys.argv[1:]):
    with contextlib.suppress(OSError):
        held.append(socket.create_server((host, int(port))))
    with contextlib.suppress(OSError):
        held.append(socket.socket(type=socket.SOCK_DGRAM))
        held[-1].bind((host, int(port)))
print("tried", flush=True)
time.sleep(100)
END
start listener attacker /usr/bin/python3 listen.py $(either "$addresses" '')
await said listener tried
try restart 30 vp cluster restart 4
[ "$status" = 0 ] || fail "$seen"
try job 20 vp run -c 'migrate 4 && echo there'
expect 0 there
