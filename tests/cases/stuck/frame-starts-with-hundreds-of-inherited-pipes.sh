# A launcher has a pipe for each of 300 frames, and its next frame inherits them all. That starts on another node as it would beside it.
# In the control there are 30.
vp cluster up --nodes 2 --tag 2=far >/dev/null
cat >launcher.py <<'END'
import os, subprocess, sys
ends = [os.pipe()[0] for _ in range(int(sys.argv[1]))]
sys.exit(subprocess.call(["need", "-t", "far", "/bin/echo", "rendered"], pass_fds=ends))
END
VP_NODE=1 try shot 20 vp run --place here python3 launcher.py "$(either 300 30)"
expect 0 rendered
