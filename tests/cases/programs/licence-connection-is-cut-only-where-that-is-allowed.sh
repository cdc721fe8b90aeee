# A move without force, a server that is not listed, a listed name that is not known, a connection that a child shares, one that is in use,
# and a destination that refuses: each leaves the program where it is, with its connection whole. Control: nothing is asked.
plan='--reconnects gone:5055 --reconnects 198.18.0.8:5054' licence_farm 9
cat >client.py <<'END'
import os, socket, sys, time
how = sys.argv[1]
server = socket.create_connection(("lic1", {"unlisted": 5054, "unknown": 5055}.get(how, 5053)))
server.recv(99)
kept = open("only-here/scene") if how == "unwelcome" else None
if how == "shared" and os.fork() == 0:
    server.set_inheritable(True)
    os.execvp("sh", ["sh", "-c", "until [ -e go ]; do sleep 0.1; done"])
def beat():
    server.sendall(b"beat\n")
    assert server.recv(99) == b"beat\n"
time.sleep(1.1)
if how == "talking":
    beat()
print(os.getpid(), flush=True)
while not os.path.exists("go"):
    time.sleep(0.05)
    if how == "talking":
        beat()
beat()
print(os.uname().nodename)
END
mkdir only-here
echo text >only-here/scene
on 2 mount -t tmpfs tmpfs only-here
declare -A reason=([plain]='holds a socket' [unlisted]='holds a socket' [unknown]="'gone' of .reconnects. cannot be looked up" [shared]='shares its licence connection'
	[talking]='talking to its licence server' [unwelcome]='only-here/scene')
for how in "${!reason[@]}"; do start "$how" on 1 vp run --place here python3 client.py "$how"; done
for how in "${!reason[@]}"; do
	await said "$how" .
	! control || continue
	if [ "$how" = plain ]; then force=(); else force=(--force); fi
	try move 20 on 1 vp migrate "${force[@]}" "$(cat "$how.out")" 2
	[ "$status" = 1 ] && grep -q "${reason[$how]}" move.err || fail "$how: $seen"
done
touch go
for how in "${!reason[@]}"; do
	finish "$how" 20
	[[ $status = 0 && $output = *render1 ]] || fail "$seen"
done
[ "$(grep -c ^out licences.out)" = 6 ] || fail "the server said: $(paste -sd' ' licences.out)"
