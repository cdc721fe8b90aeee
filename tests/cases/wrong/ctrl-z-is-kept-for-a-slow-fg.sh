# A Ctrl-Z that comes with `fg` stops the command again, although the shell was busy before it read the line and is slow to hand over
# the terminal. A key that is pressed well into a line does not stop a later `fg`. Control: bash on plain Linux, with the late key alone.
cluster 2
cat >artist.py <<'END'
import itertools, os, pty, re, select, sys, time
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
def begin_line(gate):
    terminal.type(f"echo begun$((1 + 1)); until [ -e {gate} ]; do :; done; [ -e {gate}.off ] || fg\n")
def press_before_fg(gate):
    terminal.type("\x1a")
    time.sleep(2)
    open(gate, "w").close()
# A key comes with a line only if it is pressed within 500 ms, so a line that this script sees too late is called off.
def has_just_begun(gate):
    terminal.type(f"echo busy$((1 + 1)); until [ -e {gate}.read ]; do :; done\n")
    terminal.expect("busy2")
    begin_line(gate)
    time.sleep(1)
    allowed = time.monotonic()
    open(f"{gate}.read", "w").close()
    terminal.expect("begun2")
    if time.monotonic() - allowed < 0.3: return True
    for name in f"{gate}.off", gate: open(name, "w").close()
terminal = Terminal(*sys.argv[2:], "bash", "--norc", "--noediting", "-i")
terminal.type("sh -c 'echo $((6 * 7)); exec sleep 1000'\n")
terminal.expect("42")
terminal.type("\x1a")
terminal.expect("Stopped")
if sys.argv[1] == "early":
    press_before_fg(next(filter(has_just_begun, map(str, itertools.count()))))
    if not terminal.shows("Stopped", 20): sys.exit("a Ctrl-Z that came with the line was lost")
begin_line("late")
terminal.expect("begun2")
time.sleep(1.5)
press_before_fg("late")
terminal.expect("sleep 1000")
if terminal.shows("Stopped", 1): sys.exit("a Ctrl-Z that came 1.5 s into the line stopped a later `fg`")
END
seen=$(env --default-signal python3 artist.py $(either 'early vp run' late) 2>&1) || fail "$seen"
