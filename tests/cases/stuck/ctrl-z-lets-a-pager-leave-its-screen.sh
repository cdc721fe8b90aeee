# A pager catches SIGTSTP to leave its screen, stops itself, and draws the screen again at `fg`, as less does. Control: plain Linux.
cluster 4
cat >pager <<'END'
#!/usr/bin/python3
import os, signal, termios, tty
modes = termios.tcgetattr(0)
def draw():
    signal.signal(signal.SIGTSTP, leave)
    tty.setcbreak(0)
    os.write(1, b"drawn\n")
def leave(*_):
    termios.tcsetattr(0, termios.TCSANOW, modes)
    os.write(1, b"left\n")
    signal.signal(signal.SIGTSTP, signal.SIG_DFL)
    signal.raise_signal(signal.SIGTSTP)
    draw()
draw()
os.read(0, 1)
os.write(1, b"quit\n")
END
chmod +x pager
cat >artist.py <<'END'
import json, os, pty, re, select, subprocess, sys, time
class Terminal:
    def __init__(self, *command):
        self.pid, self.fd = pty.fork()
        if self.pid == 0:
            os.execvpe(command[0], command, dict(os.environ, PS1="ready> ", TERM="dumb"))
        self.unread = self.screen = ""
        self.expect("ready> ")
    def type(self, keys): os.write(self.fd, keys.encode())
    def shows(self, pattern, seconds=5):
        end = time.time() + seconds
        while not (found := re.search(pattern, self.unread)) and time.time() < end:
            if select.select([self.fd], [], [], 0.02)[0]:
                try: text = os.read(self.fd, 65536).decode(errors="replace")
                except OSError: break
                self.unread += text; self.screen += text
        if found: self.unread = self.unread[found.end():]
        return found
    def expect(self, pattern): return self.shows(pattern, 20) or sys.exit(f"set-up: no {pattern!r} in {self.screen[-150:]!r}")
def processes():
    return [p for p in json.loads(subprocess.check_output(["vp", "ps", "--json"])) if p["state"] != "zombie"]
BASH = ["bash", "--norc", "--noediting", "-i"]
terminal = Terminal(*BASH)
terminal.type(f"{sys.argv[1]} ./pager\n")
terminal.expect("drawn")
time.sleep(0.5)
terminal.type("\x1a")
if not terminal.shows("left") or not terminal.shows("Stopped"): sys.exit(f"after Ctrl-Z the screen ends {terminal.screen[-60:]!r}")
terminal.type("fg\n")
if not terminal.shows("drawn"): sys.exit("the pager did not draw its screen after fg")
terminal.type("q")
if not terminal.shows("quit"): sys.exit("the pager takes no key after fg")
END
seen=$(env --default-signal python3 artist.py "$(either 'vp run' env)" 2>&1) || fail "$seen"
