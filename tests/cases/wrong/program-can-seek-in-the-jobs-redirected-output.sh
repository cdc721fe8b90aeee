# With `vp run encoder >movie`, the encoder can go back and fill in its header, as ffmpeg does if its output is a file.
cat >encoder.py <<'EOF'
import os, sys
os.write(1, b"size ? picture\n")
if sys.stdout.seekable():
    os.pwrite(1, b"7", 5)
EOF
cluster 2
try job 20 sh -c "$(either 'vp run' '') python3 encoder.py >movie && cat movie"
expect 0 "size 7 picture"
