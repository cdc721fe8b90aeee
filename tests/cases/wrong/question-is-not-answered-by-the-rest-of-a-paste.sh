# Three lines are pasted into `vp shell`. The second asks for a password, and first discards what was typed ahead, as getpass, sudo and ssh do.
# The third line is not taken for the password. Control: bash.
cluster 2
cat >ask <<'END'
python3 -c 'import getpass; print(getpass.getpass("Secret: "))' >answer
echo answered
END
cat >user.py <<'END'
import os, pty, sys, termios, time
pid, terminal = pty.fork()
if pid == 0: os.execvpe(sys.argv[1], sys.argv[1:], {**os.environ, "PS1": "ready> ", "TERM": "xterm"})
def until(text):
    screen = b""
    while text not in screen: screen += os.read(terminal, 4096)
until(b"ready> ")
while termios.tcgetattr(terminal)[3] & termios.ICANON: time.sleep(0.05)
os.write(terminal, b"true\rsh ask\recho third\r")
until(b"Secret: ")
os.write(terminal, b"sesame\r")
until(b"answered")
END
try user 30 python3 user.py $(either "vp shell" "bash --norc")
expect 0 ""
[ "$(cat answer)" = sesame ] || fail "the password was taken to be '$(cat answer)'"
