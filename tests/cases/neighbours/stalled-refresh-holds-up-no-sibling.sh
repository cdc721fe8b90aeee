# A file server is away while some of a job's programs look at paths there, and others have files open there and are due to get or send news.
# Their siblings on that node go on, vp jobs names the path, and Ctrl-C ends them all. Control: the server stays.
machines 2
caching='' file_server 1 2
cat >holder <<'END'
#!/usr/bin/python3 -S
import os, signal, sys, time
os.write(os.open(f"files/{sys.argv[1]}", os.O_WRONLY | os.O_CREAT), b"unflushed")
signal.signal(signal.SIGUSR1, lambda *_: None)
os.mkdir(f"ready-{sys.argv[1]}")
while not os.path.exists("go"):
    time.sleep(0.05)
if sys.argv[1] == "sends":
    os.kill(os.getppid(), 0)
time.sleep(600)
END
chmod +x holder
start job on 1 vp run --place here -c './holder sends & ./holder gets & gets=$!
	until [ -e go ]; do sleep 0.05; done
	kill -s USR1 $gets
	for i in 1 2 3 4 5 6 7 8 9 10; do /bin/test -e files/$i & [ -e files/$i ] & done
	until [ -e more ]; do sleep 0.05; done
	bash -c "seq 3 | wc -l" | { read -r lines; /bin/echo "$lines lines"; }
	wait'
await test -e ready-sends -a -e ready-gets
trigger signal STOP view1
touch go
names_path() { on 1 vp jobs --json | jq -e 'any(.waiting_for // "" | contains("/mnt/files/"))' >/dev/null; }
control || within 10 names_path || fail "vp jobs names no stalled path"
touch more
within 10 said job '3 lines' || fail "the siblings have not gone on"
signal INT job
finish job 20
[ "$status" = 130 ] || fail "$seen"
