# A job in the background sets the terminal's modes, or reads it, and so is stopped. `kill %1` ends it. Control: on plain Linux.
cluster 2
cat >artist.py <<'END'
import os, pty, re, select, sys, time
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
BASH = ["bash", "--norc", "--noediting", "-i"]
for command in "stty -echo", "cat":
    terminal = Terminal(*BASH)
    terminal.type(f"{sys.argv[1]} {command} &\n")
    for _ in range(20):
        terminal.type("sleep 0.5\njobs\n")  # The second line waits to be read.
        if terminal.shows("Stopped", 1): break
    else: sys.exit(f"set-up: {command} was not stopped")
    time.sleep(1)
    terminal.type("kill %1; for i in {1..100}; do kill -0 $! || break; sleep 0.1; done; echo tries=$i\n\n")
    if terminal.expect(r"tries=(\d+)\r").group(1) == "100": sys.exit(f"`kill %1` did not end {command}")
END
seen=$(env --default-signal python3 artist.py "$(either 'vp run' env)" 2>&1) || fail "$seen"
