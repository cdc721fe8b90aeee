# A command that was started with `&` in `vp shell` outlives `exit`, and then hands over its part with `cat part && rm part`.
# The part is on the terminal or in vp-J.out, or is still in its file. Control: dash.
cluster 2
echo picture >part
cat >window.py <<'END'
import os, pty, sys
shell, terminal = pty.fork()
if shell == 0:
    os.execvp("sh", ["sh", "-c", sys.argv[1] + "; : >left; until [ -e over ]; do sleep 0.1; done"])
os.write(terminal, b"(until [ -e left ]; do sleep 0.1; done; cat part && rm part; : >over) & exit\n")
try:
    while shown := os.read(terminal, 4096):
        sys.stdout.buffer.write(shown)
except OSError:
    pass
END
try job 20 env VP_HISTORY=/mnt/history python3 window.py "$(either 'vp shell' 'dash -i')"
[ "$status" = 0 ] || fail "set-up: $seen"
[ -e part ] || said job picture || grep -qs picture vp-*.out || fail "cat succeeded and the part was removed, but its bytes are nowhere"
