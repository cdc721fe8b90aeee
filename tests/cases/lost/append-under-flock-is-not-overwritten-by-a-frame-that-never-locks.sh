# A frame appends a line to a log on the file server under flock. A frame on another machine, which has the log open and never
# locks it, then appends one. Both lines are there. Control: they run on one machine.
machines 3
file_server 1 2 3
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, sys, time
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.02)
def say(name): open(name, "w").close()
if sys.argv[1] == "plain":
    log = os.open("files/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    say("opened")
    wait_for("written")
    os.write(log, b"two\n")
else:
    wait_for("opened")
    log = os.open("files/log", os.O_WRONLY | os.O_APPEND)
    fcntl.flock(log, fcntl.LOCK_EX)
    os.write(log, b"one\n")
    fcntl.flock(log, fcntl.LOCK_UN)
    say("written")
END
chmod +x frame
try shot 30 on 1 vp run --place here -c '(migrate 2; exec ./frame plain) & (migrate $1; exec ./frame locks); wait' shot "$(either 3 2)"
expect 0 ""
[ "$(xargs <server/log)" = "one two" ] || fail "the log has: $(xargs <server/log)"
