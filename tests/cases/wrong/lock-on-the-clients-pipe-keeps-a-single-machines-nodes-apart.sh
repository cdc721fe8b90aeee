# On a cluster of one machine, frames on four nodes take turns by locking their stdout, which is a pipe of the client's.
# No record is torn. The control runs them on plain Linux.
install /dev/stdin frame <<'END'
#!/usr/bin/python3
import fcntl, os, sys, time
os.makedirs(f"ready/{sys.argv[1]}")
while len(os.listdir("ready")) < 4:
    time.sleep(0.01)
fcntl.lockf(1, fcntl.LOCK_EX)
for _ in range(10):
    os.write(1, sys.argv[1].encode() + b"\n")
    time.sleep(0.05)
END
cluster 4
try shot 30 bash -c "$(either 'vp run' sh) -c 'for i in 1 2 3 4; do ./frame \$i & done; wait' | uniq | wc -l"
expect 0 4
