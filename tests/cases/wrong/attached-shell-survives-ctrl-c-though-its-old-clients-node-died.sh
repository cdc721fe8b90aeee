# The client of a `vp shell` is stopped, and its node dies. After `vp attach`, Ctrl-C at the prompt ends neither the shell nor its frame.
# Control: the node lives.
cluster 5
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
os.environ["VP_NODE"] = "5"
first = Terminal("vp", "shell")
os.environ["VP_NODE"] = "1"
first.type("migrate 1; (migrate 2; echo begun$((1 + 1)); exec sleep 1000) &\n")
first.expect("begun2")
time.sleep(0.5)
os.kill(first.pid, 19)
if sys.argv[1] == "dies": subprocess.run(["vp", "cluster", "kill", "5"], check=True)
terminal = Terminal(*BASH)
terminal.type(f"vp attach {processes()[0]['job']}\n")
time.sleep(3)
terminal.type("echo here$((1 + 1))\n")
terminal.expect("here2")
time.sleep(0.5)
terminal.type("\x03")
time.sleep(4)
left = [p["command"] for p in processes()]
if len(left) != 2: sys.exit(f"after one Ctrl-C at the prompt, of the shell and its frame there is left: {left}")
END
seen=$(env --default-signal python3 artist.py "$(either dies lives)" 2>&1) || fail "$seen"
