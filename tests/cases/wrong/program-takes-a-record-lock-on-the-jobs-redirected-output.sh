# `make -O` locks its stdout. With `vp run make >log` that lock is on the log, and keeps others out. Control: plain Linux.
cluster 2
cat >locker.py <<'EOF'
import fcntl, subprocess
def is_free():
    return subprocess.run(["python3", "-c", "import fcntl; fcntl.lockf(open('log', 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"], capture_output=True).returncode == 0
fcntl.lockf(1, fcntl.LOCK_EX)
print(is_free())
fcntl.lockf(1, fcntl.LOCK_UN)
print(is_free())
EOF
try job 20 sh -c "$(either 'vp run' '') python3 locker.py >log && cat log"
expect 0 "False True"
