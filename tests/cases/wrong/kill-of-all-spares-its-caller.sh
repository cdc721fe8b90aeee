# kill(-1) signals the job's other processes, and not its caller. Control: it names its child instead.
cluster 3
cat >shot.py <<END
import os, subprocess
frame = subprocess.Popen(["sleep", "20"])
os.kill($(either -1 frame.pid), 15)
print(frame.wait())
END
try job 20 vp run python3 shot.py
expect 0 -15
