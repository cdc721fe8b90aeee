# A child closes both ends of its parent's pseudo-terminal, begins a session and opens the terminal by name. It is then its own.
# Control: plain Linux.
cat >shot.py <<'END'
import os
master, slave = os.openpty()
name = os.ttyname(slave)
if os.fork() == 0:
    os.close(master), os.close(slave), os.setsid()
    terminal = os.open(name, os.O_RDWR)
    try: os.write(os.open("/dev/tty", os.O_WRONLY), b"prompt")
    except OSError: os.write(terminal, b"failed")
    os.read(terminal, 1)
    os._exit(0)
print(os.read(master, 6).decode())
os.write(master, b"\n")
os.wait()
END
trigger cluster 1
try shot 30 $(either 'vp run' env) python3 shot.py
expect 0 prompt
