# After `stty noflsh`, Ctrl-C discards no input. So the rest of a paste into `vp shell` still runs. Control: bash.
cluster 2
cat >user.py <<'END'
import os, pty, sys, termios, time
pid, terminal = pty.fork()
if pid == 0: os.execvpe(sys.argv[1], sys.argv[1:], {**os.environ, "PS1": "ready> ", "TERM": "xterm"})
def until(text):
    screen = b""
    while text not in screen: screen += os.read(terminal, 4096)
until(b"ready> ")
while termios.tcgetattr(terminal)[3] & termios.ICANON: time.sleep(0.05)
os.write(terminal, b"stty noflsh\rsh slow\r: >third\r")
until(b"begun")
os.write(terminal, b"\x03")
time.sleep(2)
os.write(terminal, b"echo over$((6 * 7))\r")
until(b"over42")
END
echo 'echo begun; exec sleep 100' >slow
try user 30 python3 user.py $(either "vp shell" "bash --norc")
expect 0 ""
[ -e third ] || fail "the third line was discarded"
