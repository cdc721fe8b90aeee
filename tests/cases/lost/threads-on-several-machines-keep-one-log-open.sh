# Each frame has several threads, opens one log on the file server for appending, and keeps it open. Some can read it too.
# The frames spread, one is moved, and every line is there.
machines 4
file_server 1 2 3 4
cat >frame.py <<'EOF'
import os, socket, stat, sys, threading, time
me = sys.argv[1]
def write(log, thread):
    for n in range(25):
        os.write(log.fileno(), f"frame {me} {thread} {n}\n".encode())
        time.sleep(0.01)
def wait():
    while not os.path.exists("go"):
        time.sleep(0.05)
waiter = threading.Thread(target=wait)
waiter.start()
with open("files/log", "a" if int(me) % 2 else "a+") as log:
    assert stat.S_ISREG(os.fstat(log.fileno()).st_mode) and not os.get_inheritable(log.fileno())
    write(log, "first")
    os.write(1, f"{me} {os.getpid()} {socket.gethostname()}\n".encode())
    waiter.join()
    threads = [threading.Thread(target=write, args=(log, n)) for n in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if log.readable():
        log.seek(0)
        assert log.readline().startswith("frame ")
EOF
start shot on 1 vp run --place here -c 'for n in 1 2 3 4 5 6; do (migrate $(($1 ? n % 3 + 1 : 1)); exec python3 frame.py $n) & all="$all $!"; done
	for one in $all; do wait $one || exit; done' shot "$(either 1 0)"
have_begun() { [ "$(wc -l <shot.out)" = 6 ] || ended shot; }
await have_begun
for pid in $(awk '$1 % 2 { print $2 }' shot.out); do trigger on 1 vp migrate "$pid" 4; done
touch go
finish shot 40
lines=$(sort -u server/log | grep -cE '^frame . \w+ [0-9]+$' || true)
[[ $status = 0 && $lines = 600 ]] || fail "the log has $lines lines of 600; $seen"
