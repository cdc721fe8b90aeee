# A program makes descriptor 3 non-blocking and restores it before it ends. It is moved in between.
# The loop that reads the same pipe next gets every line.
cat >polite.py <<'EOF'
import os, time
os.set_blocking(3, False)
print(os.getpid(), file=open("pid", "w"), flush=True)
while not os.path.exists("over"):
    time.sleep(0.05)
os.set_blocking(3, True)
EOF
cat >shot <<'EOF'
#!/bin/bash
{ until [ -e over ]; do sleep 0.1; done; sleep 2; seq 3; } |
	{ python3 polite.py 3<&0 </dev/null; while read -r frame; do echo "$frame"; done; }
EOF
chmod +x shot
cluster 3
start job env VP_NODE=1 vp run --place here ./shot
await test -s pid
trigger vp migrate "$(cat pid)" 2
touch over
finish job 20
expect 0 "1 2 3"
