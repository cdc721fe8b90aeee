# A Ctrl-Z that comes with `fg` stops the command again, although the shell was busy before it read the line and is slow to hand over
# the terminal. A key that is pressed well into a line does not stop a later `fg`. Control: bash on plain Linux, with the late key alone.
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
def press_before_fg(gate, after):
    terminal.type(f"echo begun$((1 + 1)); until [ -e {gate} ]; do :; done; fg\n")
    terminal.expect("begun2")
    time.sleep(after)
    terminal.type("\x1a")
    time.sleep(2)
    open(gate, "w").close()
terminal = Terminal(*sys.argv[2:], "bash", "--norc", "--noediting", "-i")
terminal.type("sh -c 'echo $((6 * 7)); exec sleep 1000'\n")
terminal.expect("42")
terminal.type("\x1a")
terminal.expect("Stopped")
if sys.argv[1] == "early":
    terminal.type("SECONDS=0; while ((SECONDS < 2)); do :; done\n")
    press_before_fg("early", 0)
    if not terminal.shows("Stopped", 20): sys.exit("a Ctrl-Z that came with the line was lost")
press_before_fg("late", 1.5)
terminal.expect("sleep 1000")
if terminal.shows("Stopped", 1): sys.exit("a Ctrl-Z that came 1.5 s into the line stopped a later `fg`")
END
seen=$(env --default-signal python3 artist.py $(either 'early vp run' late) 2>&1) || fail "$seen"
