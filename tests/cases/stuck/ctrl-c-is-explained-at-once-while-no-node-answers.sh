# Whenever `vp run` has waited 300 ms after a Ctrl-C, it says why: also while it looks for a node, because all have stalled.
# Ten clients get their Ctrl-C at different moments of the stall. Control: no stall.
machines 5
cat >type.py <<'END'
import os, pty, select, subprocess, sys, time
def client():
    pid, terminal = pty.fork()
    if pid == 0:
        os.execvp("vp", ["vp", "run", "--grace", "60", "-c", "trap '' INT; echo ready; sleep 600"])
    while b"ready" not in os.read(terminal, 999):
        pass
    return terminal
terminals, typed, delays = [client() for _ in range(10)], {}, {}
subprocess.run(sys.argv[1:], check=True)
for terminal in terminals + [None] * 6:
    if terminal:
        os.write(terminal, b"\x03")
        typed[terminal] = time.monotonic()
    end = time.monotonic() + 0.5
    while (left := end - time.monotonic()) > 0:
        for heard in select.select(terminals, [], [], left)[0]:
            if b"waiting for" in os.read(heard, 999):
                delays.setdefault(heard, time.monotonic() - typed[heard])
print("ok" if all(delays.get(one, 9) < 1.3 for one in terminals) else [round(delays.get(one, 9), 1) for one in terminals])
END
try seconds 60 on 1 python3 type.py kill -s "$(either STOP CONT)" $(pgrep -x vpd)
expect 0 ok
