# A job ends well at SIGTERM, while a slow reader has yet to take much of its output. It goes on reading, and gets it all.
cat >tool.py <<'EOF'
import os, subprocess, sys, time
job = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE)
while not os.path.exists("written"):
    time.sleep(0.1)
job.terminate()
size = 0
for _ in range(60):
    size += len(os.read(job.stdout.fileno(), 50))
    time.sleep(0.1)
print(size + len(job.stdout.read()), job.wait())
EOF
echo "trap 'exit 0' TERM; head -c $(either 100000 60000) /dev/zero; : >written; while :; do sleep 0.1; done" >shot.sh
cluster 2
try tool 30 python3 tool.py $(either 'vp run' dash) shot.sh
expect 0 "$(either 100000 60000) 0"
