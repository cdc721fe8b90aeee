# A dispatcher that holds a socket cannot move, so a drain of its node is called off. Then another node fails.
# None of the dispatcher's queued frames is killed. Control: no drain.
cat >shot <<'END'
#!/usr/bin/python3
import socket, subprocess
server = socket.create_server(("127.0.0.1", 0))
frames = [subprocess.Popen(["need", "--retry", "2", "-r", "nuke=1", "true"]) for _ in range(40)]
open("launched", "w")
print(sum(frame.wait() != 0 for frame in frames), "lost")
END
chmod +x shot
vp cluster up --nodes 7 --cores 2 --tag 1=desk >/dev/null
vp count nuke 1 >/dev/null
export VP_NODE=1
start holder vp run -c 'need -t desk -r nuke=1 sh -c ": >held; until [ -e go ]; do sleep 0.1; done"'
await test -e held
job=$(VP_NODE=5 vp run --detach --place here -o log ./shot)
await test -e launched
trigger vp drain 5 || true
vp undrain 5
is_gathered() { vp ps --job "$job" --json | jq -e 'all(.node == 5)' >/dev/null; }
within 20 is_gathered || true
other=$(vp ps --job "$job" --json | jq "[.[] | select(.ppid == $job).node | select(. != 5 and . != 1)][0] // 3")
vp cluster restart "$other" >/dev/null
touch go
try job 30 vp wait "$job"
[ "$(cat log)" = '0 lost' ] || fail "the dispatcher is on node 5, node $other failed, and $(cat log)"
