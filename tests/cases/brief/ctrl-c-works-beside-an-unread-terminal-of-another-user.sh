# `vp run`'s stdout is a pseudo-terminal that it may not open, as under a tool that has changed user, and nobody reads it.
# SIGINT still reaches the job. Control: it may open that terminal.
cluster 2
cat >shot <<'END'
trap ': >interrupted; exit' INT
yes "" &
: >begun
while :; do sleep 0.1; done
END
cat >tool.py <<'END'
import os, pty, signal, subprocess, sys, time
master, terminal = pty.openpty()
os.fchmod(terminal, int(sys.argv[1], 8))
client = subprocess.Popen(sys.argv[2:], stdout=terminal)
while not os.path.exists("begun"): time.sleep(0.1)
time.sleep(1)
client.send_signal(signal.SIGINT)
client.wait()
END
chmod 777 .
start tool python3 tool.py "$(either 600 666)" setpriv --reuid 61102 --regid 61102 --clear-groups vp run shot
await test -e begun
within 10 test -e interrupted || fail "the job still runs 9 s after SIGINT"
