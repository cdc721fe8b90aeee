# The farm gives each job a TMPDIR. A real program opens a log on the file server where its job began, and another opens it on a
# second machine. Then they append in turn. Both lines are there. Control: the farm gives jobs no TMPDIR.
scratch=$(either /mnt/scratch '') machines 2
file_server 1 2
mkdir steps
cat >frame <<'END'
#!/usr/bin/python3
import os, sys, time
me = int(sys.argv[1])
for step in (me, me + 2):
    while not os.path.exists(f"steps/{step}"): time.sleep(0.02)
    if step == me: log = os.open("files/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    else: os.write(log, b"frame %d\n" % me)
    open(f"steps/{step + 1}", "w").close()
END
chmod +x frame
: >steps/0
try shot 60 on 1 vp run --place here -c './frame 0 & first=$!; (migrate 2; exec ./frame 1) && wait $first'
expect 0 ""
[ "$(xargs <server/log)" = "frame 0 frame 1" ] || fail "the log has: $(xargs <server/log)"
