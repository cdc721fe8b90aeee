# A program that turns line editing off with TCSETS2, as those written in Rust do, gets a key without Enter. Control: plain Linux.
cluster 4
cat >menu <<'END'
#!/usr/bin/python3
import fcntl, os, termios
TCGETS2, TCSETS2, LOCAL_MODES = 0x802C542A, 0x402C542B, 12
modes = bytearray(fcntl.ioctl(0, TCGETS2, bytes(44)))
modes[LOCAL_MODES] &= ~termios.ICANON
fcntl.ioctl(0, TCSETS2, bytes(modes))
print("choose", flush=True)
print("chosen", os.read(0, 1))
END
chmod +x menu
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
terminal = Terminal("bash", "--norc", "--noediting", "-i")
terminal.type(f"{sys.argv[1]} ./menu\n")
terminal.expect("choose")
terminal.type("x")
if not terminal.shows("chosen b'x'"): sys.exit("the program did not get the key")
END
seen=$(env --default-signal python3 artist.py "$(either 'vp run' env)" 2>&1) || fail "$seen"
