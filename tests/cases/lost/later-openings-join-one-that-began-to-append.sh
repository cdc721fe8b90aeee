# A program gives O_APPEND to an opening of a log on the file server: to its standard output, as make does, before a frame on another
# machine opens that log, or to one that it has locked, afterwards. They append in turn, and all lines are there.
# Control: they run on one machine.
machines 3
file_server 1 2 3
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, sys, time
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.02)
def say(name): open(name, "w").close()
how, log = sys.argv[1], 1
if how == "locked":
    say("locked.begun")
    wait_for("locked.opened")
    log = os.open("files/locked", os.O_WRONLY)
    fcntl.lockf(log, fcntl.LOCK_EX)
fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND)
say(how + ".begun")
wait_for(how + ".opened")
os.write(log, b"one\n")
os.fsync(log)
say(how + ".written")
END
chmod +x frame
cat >shot <<'END'
wait_for() { until [ -e "$1" ]; do sleep 0.02; done; }
(migrate 2; wait_for $2.begun; exec 5>>files/$2; : >$2.opened; wait_for $2.written; echo two >&5) &
(migrate "$1"; exec ./frame $2 >files/$2)
wait
END
for how in shared locked; do
	try shot 30 on 1 vp run --place here shot "$(either 3 2)" $how
	expect 0 ""
	[ "$(xargs <server/$how)" = "one two" ] || fail "the $how log has: $(xargs <server/$how)"
done
