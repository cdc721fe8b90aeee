# At a terminal, a script pauses one of its frames with SIGTSTP, and continues it. The script runs on. Control: on plain Linux.
cluster 2
printf '#!/bin/sh\nsleep 2 & sleep 0.5; kill -s TSTP $!; sleep 0.5; kill -s CONT $!; wait; echo rendered\n' >shot
chmod +x shot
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
terminal = Terminal(*BASH)
terminal.type(f"{sys.argv[1]} ./shot\n")
if terminal.expect("rendered|Stopped").group() == "Stopped": sys.exit("the whole job was stopped")
END
seen=$(env --default-signal python3 artist.py "$(either 'vp run' env)" 2>&1) || fail "$seen"
