# A frame locks a log on the file server with flock, and unlocks it. Later it appends a line without the lock, just after a frame on another
# machine has. Both lines are there. Control: it never locks.
machines 3
file_server 1 2 3
cat >frame <<'EOF'
#!/usr/bin/python3
import fcntl, os, sys, time
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.02)
def say(name): open(name, "w").close()
if sys.argv[1] == "one":
    log = os.open("files/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    say("first")
    wait_for("second")
    os.write(log, b"one\n")
    os.fsync(log)
    say("written")
    wait_for("done")
else:
    wait_for("first")
    log = os.open("files/log", os.O_WRONLY | os.O_APPEND)
    if sys.argv[2] == "locks":
        fcntl.flock(log, fcntl.LOCK_EX)
        fcntl.flock(log, fcntl.LOCK_UN)
    say("second")
    wait_for("written")
    os.write(log, b"two\n")
    say("done")
EOF
chmod +x frame
try shot 30 on 1 vp run --place here -c '(migrate 2; exec ./frame one) & (migrate 3; exec ./frame two $1); wait' shot "$(either locks plain)"
expect 0 ""
[ "$(xargs <server/log)" = "one two" ] || fail "the log has: $(xargs <server/log)"
