# A launcher keeps 200 MiB in a memfd, which its frame inherits and never touches. The frame fits in its 64 MiB.
# Control: the frame does not inherit it.
cat >launcher.py <<'END'
import os, subprocess, sys
cache = os.memfd_create("cache", 0)
for _ in range(200): os.write(cache, bytes(1 << 20))
frame = ["need", "-m", "64M", "bash", "-c", "for i in {1..30}; do /bin/sleep 0.1; done; echo rendered"]
sys.exit(subprocess.run(frame, close_fds=sys.argv[1] == "close").returncode)
END
vp cluster up --nodes 1 --memory 2G >/dev/null
try job 30 vp run python3 launcher.py "$(either keep close)"
expect 0 rendered
