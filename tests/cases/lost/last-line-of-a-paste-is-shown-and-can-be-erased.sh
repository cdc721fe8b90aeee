# Two commands are pasted into `vp shell`, the second without its newline. The user thinks better of it, presses Ctrl-U, and types `ls *`.
# Only that is run. Control: bash.
cluster 2
mkdir work work/old
touch work/scene
cat >user.py <<'END'
import os, pty, select, sys, time
pid, terminal = pty.fork()
if pid == 0:
    os.chdir("work")
    os.execvpe(sys.argv[1], sys.argv[1:], {**os.environ, "PS1": "ready> ", "TERM": "xterm"})
def until(text):
    screen = b""
    while text not in screen: screen += os.read(terminal, 4096)
    while select.select([terminal], [], [], 0.5)[0]: screen += os.read(terminal, 4096)
    return screen
until(b"ready> ")
os.write(terminal, b"echo $((6 * 7))\rrm -rf old")
print("shown" if b"rm -rf old" in until(b"42") else "hidden")
os.write(terminal, b"\x15ls *; echo $((7 * 7))\r")
until(b"49")
END
try user 20 python3 user.py $(either "vp shell" "bash --norc")
[ -e work/scene ] || fail "the scene has been removed; the pasted command was $output"
expect 0 shown
