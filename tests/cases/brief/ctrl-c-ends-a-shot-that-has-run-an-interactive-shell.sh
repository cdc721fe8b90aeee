# A bash shot runs an interactive shell, asks a question, and gives each worker a group. Ctrl-C at that shell's prompt spares the shot.
# Once the shell has ended, one Ctrl-C ends every worker. Control: the shot makes no groups.
cluster 4
cat >shot <<'END'
#!/bin/bash
PS1='inner> ' bash --norc -i
[ "$1" = plain ] || { set -m; bash --norc -ic true; }
read -rp "frames? " frames
for frame in $frames; do sleep 1000 & done
echo begun
wait
END
chmod +x shot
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
terminal.type(f"vp run ./shot {sys.argv[1]}\n")
terminal.expect("inner> ")
time.sleep(0.5)
terminal.type("\x03")
terminal.expect("inner> ")
time.sleep(2.5)
terminal.type("exit\n")
terminal.expect("frames")
terminal.type("1 2 3\n")
terminal.expect("begun")
time.sleep(0.5)
terminal.type("\x03")
if not terminal.shows("ready> ", 8) or processes():
    sys.exit(f"8 s after Ctrl-C there is no prompt, and these run on: {[p['command'] for p in processes()]}")
END
seen=$(env --default-signal python3 artist.py "$(either groups plain)" 2>&1) || fail "$seen"
