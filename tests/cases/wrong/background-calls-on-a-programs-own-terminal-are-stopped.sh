# Under expect or script, a background group is stopped if it takes the terminal, or writes to it under TOSTOP. It is not
# if it ignores SIGTTOU, or only writes.
cat >shot.py <<'END'
import os, pty, signal, termios

def is_stopped(act):
    child = os.fork()
    if child == 0:
        os.setpgid(0, 0)
        act()
        os._exit(0)
    stopped = os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1])
    if stopped: os.kill(child, signal.SIGKILL)
    return int(stopped)

pid, terminal = pty.fork()
if pid == 0:
    write, modes = lambda: os.write(1, b"x"), termios.tcgetattr(0)
    seen = [is_stopped(write), is_stopped(lambda: os.tcsetpgrp(0, os.getpid()))]
    modes[3] |= termios.TOSTOP
    termios.tcsetattr(0, termios.TCSANOW, modes)
    seen.append(is_stopped(write))
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    seen.append(is_stopped(write))
    print(*seen, file=open("seen", "w"), flush=True)
    os._exit(0)
os.waitpid(pid, 0)
print(open("seen").read(), end="")
END
trigger cluster 3
if control; then try shot 20 python3 shot.py; else try shot 20 vp run python3 shot.py; fi
expect 0 "0 1 1 0"
