# Two users each start a job on one machine, with a real program that keeps one log on the file server open. The programs come to
# run on different machines, and append in turn. All lines are there. Control: they run on one machine.
machines 3
file_server 1 2 3
install -m 666 /dev/null server/log
mkdir -m 777 steps
cat >frame <<'END'
#!/usr/bin/python3
import os, sys, time
me = int(sys.argv[1])
for step in range(me, 8, 2):
    while not os.path.exists(f"steps/{step}"): time.sleep(0.02)
    if step == me: log = os.open("files/log", os.O_WRONLY | os.O_APPEND)
    else: os.write(log, b"%d\n" % step)
    os.fsync(log)
    open(f"steps/{step + 1}", "w").close()
END
chmod +x frame
: >steps/0
start first on 1 vp run --place here -c 'migrate 2; exec ./frame 0'
try second 60 on 1 setpriv --reuid 61102 --regid 100 --clear-groups vp run --place here -c "migrate $(either 3 2); exec ./frame 1"
expect 0 ""
finish first 30
expect 0 ""
[ "$(xargs <server/log)" = "2 3 4 5 6 7" ] || fail "the log has: $(xargs <server/log)"
