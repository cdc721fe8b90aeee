# An artist takes her `vp shell` to another terminal while a command runs in its foreground. Ctrl-C there ends that command, and
# neither the shell nor its background frame. Control: she stays at the first terminal.
cluster 4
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
terminal = Terminal("vp", "shell")
terminal.type("sleep 1000 & (echo begun$((1 + 1)); exec sleep 2000)\n")
terminal.expect("begun2")
time.sleep(0.5)
if sys.argv[1] == "attach":
    first, terminal = terminal, Terminal(*BASH)
    terminal.type(f"vp attach {processes()[0]['job']}\n")
    first.expect("another client")
    time.sleep(0.5)
terminal.type("\x03")
time.sleep(4)
left = [p["command"] for p in processes()]
if len(left) != 2 or "sleep 1000" not in left: sys.exit(f"after one Ctrl-C there is left: {left}")
END
seen=$(env --default-signal python3 artist.py "$(either attach stay)" 2>&1) || fail "$seen"
