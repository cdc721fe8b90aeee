# Three frames take raw pictures of 1 MiB from one input file, with one read each. As on Linux, each read gets one whole picture.
# Control: the frames run on the script's node.
cluster 4
python3 -c 'import sys; [sys.stdout.buffer.write(bytes([n]) * (1 << 20)) for n in range(60)]' >pictures
cat >frame <<'END'
#!/usr/bin/python3
import os, sys, time
open("ready" + sys.argv[1], "w").close()
while not all(os.path.exists(f"ready{n}") for n in (2, 3, 4)): time.sleep(0.005)
while picture := os.read(0, 1 << 20): print("whole" if picture == picture[:1] * (1 << 20) else "mixed", flush=True)
END
chmod +x frame
cat >shot <<'END'
exec 3<pictures
for n in 2 3 4; do (migrate "${1:-$n}"; exec ./frame $n <&3) & done
wait
END
try job 25 env VP_NODE=1 vp run --place here shot $(either "" 1)
[[ $status = 0 && $(grep -c whole job.out) = 60 ]] || fail "status $status, and $(grep -c mixed job.out) pictures of 60 are mixed"
