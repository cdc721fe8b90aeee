# A workstation redirects a job to a file in its own /tmp, which no node can reach. The encoder goes back to fill in its header, cuts
# the file and sets its mode and time, and the next command writes where it left off. Control: plain Linux.
machines 2
workstation
cat >encoder.py <<'EOF'
import os
os.write(1, b"size ? picture and rubbish")
os.pwrite(1, b"7", 5)
os.ftruncate(1, os.lseek(1, -len(" and rubbish"), os.SEEK_END))
os.fsync(1)
os.fchmod(1, 0o640)
os.utime(1, (5, 5))
assert (os.fstat(1).st_size, os.fstat(1).st_mtime) == (14, 5)
EOF
try job 30 on 9 sh -c "{ $(either 'vp run' '') python3 encoder.py && echo .; } >/tmp/movie; cat /tmp/movie; stat -c %a /tmp/movie"
expect 0 "size 7 picture. 640"
