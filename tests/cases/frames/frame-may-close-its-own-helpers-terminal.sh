# A frame runs a tool on a terminal of its own, as pexpect and `script` do, and closes that when it has its answer. Another frame's sandbox
# ends with a helper still in it. Nothing comes from outside either need, so both give 0. In the control the helpers have ended by then.
cluster 2
cat >render.py <<'END'
import os, pty, sys, time
child, terminal = pty.fork()
if child == 0:
    os.execvp("sh", ["sh", "-c", "echo ready; sleep " + sys.argv[1]])
os.read(terminal, 9)
time.sleep(2)
os.close(terminal)
os.waitpid(child, 0)
open("1.exr", "w").write("whole")
END
try terminal 30 vp run need -o 1.exr python3 render.py "$(either 99 0)"
first=$seen
try sandbox 30 vp run need -o 2.exr unshare --user --pid --fork sh -c "sleep $(either 99 0) & sleep 1; echo whole >2.exr"
[[ $first = *'status 0'* && $status = 0 ]] || fail "${first:0:22}, and $seen"
