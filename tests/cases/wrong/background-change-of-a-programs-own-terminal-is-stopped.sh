# Under expect or script, a background group that changes the terminal's modes is stopped by SIGTTOU.
cat >shot.py <<'END'
import os, pty, termios
pid, terminal = pty.fork()
if pid == 0:
    if os.fork() == 0:
        os.setpgid(0, 0)
        termios.tcsetattr(0, termios.TCSANOW, termios.tcgetattr(0))
        os._exit(0)
    os._exit(os.WIFSTOPPED(os.waitpid(-1, os.WUNTRACED)[1]))
print("stopped" if os.waitpid(pid, 0)[1] else "went on")
END
trigger cluster 3
if control; then try shot 20 python3 shot.py; else try shot 20 vp run python3 shot.py; fi
expect 0 stopped
