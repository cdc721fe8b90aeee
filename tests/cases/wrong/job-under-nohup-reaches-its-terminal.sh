# `nohup vp run shot <list >log 2>&1` at a terminal can still ask a question on /dev/tty.
cluster 1
cat >window.py <<'END'
import os, pty, sys
client, terminal = pty.fork()
if client == 0:
    os.execvp("sh", ["sh", "-c", "nohup " + sys.argv[1] + " sh -c 'read answer </dev/tty; echo $answer' </dev/null >log 2>&1"])
os.write(terminal, b"yes\n")
os.wait()
print(open("log").read().strip())
END
try job 20 python3 window.py "$(either 'vp run' '')"
expect 0 yes
