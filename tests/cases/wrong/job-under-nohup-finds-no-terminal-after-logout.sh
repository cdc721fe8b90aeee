# `nohup vp run shot &`, and the artist logs out. A step that shows its progress on /dev/tty, if there is one, finds none, and the job gives 0.
cluster 1
cat >shot <<'END'
#!/bin/sh
: >begun
until [ -e gone ]; do sleep 0.1; done
if (: >/dev/tty) 2>/dev/null; then echo 50% >/dev/tty; fi
echo rendered
END
chmod +x shot
cat >window.py <<'END'
import os, pty, sys, time
shell, terminal = pty.fork()
if shell == 0:
    os.execvp("sh", ["sh", "-c", "nohup sh -c '" + sys.argv[1] + " ./shot; echo status $?' >log 2>&1 </dev/null & exec sleep 1000"])
while not os.path.exists("begun"):
    time.sleep(0.1)
os.close(terminal)
os.wait()
END
try window 20 python3 window.py "$(either 'vp run' '')"
expect 0 ""
touch gone
await grep -q ^status log
[ "$(paste -sd' ' log)" = 'rendered status 0' ] || fail "the log has: $(paste -sd' ' log)"
