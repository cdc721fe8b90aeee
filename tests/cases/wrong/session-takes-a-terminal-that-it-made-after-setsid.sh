# A session's leader that makes a pseudo-terminal and opens it gets it as its controlling terminal.
# Control: plain Linux.
cat >shot.py <<'END'
import os
if os.fork() == 0:
    os.setsid()
    master, slave = os.openpty()
    os.open(os.ttyname(slave), os.O_RDWR)
    try:
        os.write(os.open("/dev/tty", os.O_WRONLY), b"prompt")
        print(os.read(master, 6).decode(), flush=True)
        os.write(master, b"\3")
        __import__("time").sleep(3)
    except KeyboardInterrupt: print("interrupted", flush=True)
    except OSError as error: print(error.strerror, flush=True)
    os._exit(0)
os.wait()
END
trigger cluster 1
try shot 20 $(either 'vp run' env) python3 shot.py
expect 0 "prompt interrupted"
