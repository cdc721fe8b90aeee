# A job that was started detached is never hung up. The artist looks at it with `vp attach`, and closes the window.
# Control: the client is killed, and so gets no SIGHUP.
cluster 2
job=$(vp run --detach -c 'until [ -e go ]; do echo working; sleep 0.1; done')
cat >window.py <<'END'
import os, pty, sys
client, terminal = pty.fork()
if client == 0:
    os.execvp("vp", ["vp", "attach", sys.argv[1]])
while b"working" not in os.read(terminal, 4096):
    pass
if os.environ["CONTROL"]:
    os.kill(client, 9)
os.close(terminal)
END
python3 window.py "$job"
within 3 listed 'length == 0' || true
touch go
try job 20 vp wait "$job"
expect 0 ""
