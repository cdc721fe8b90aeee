# A pipe holds 64 KiB at most. So once a child has been waited for, one large read takes the rest of its output.
# The control keeps the job on one node.
install /dev/stdin shot <<'END'
#!/usr/bin/python3
import os, subprocess, time
sizes = set()
for frame in [subprocess.Popen(["seq", "100000"], stdout=subprocess.PIPE) for _ in range(8)]:
    pipe, size = frame.stdout.fileno(), 0
    while frame.poll() is None:
        size += len(os.read(pipe, 8192))
        time.sleep(0.003)
    sizes.add(size + len(os.read(pipe, 1 << 20)))
print(*sorted(sizes))
END
machines 4
try shot 60 on 1 vp run --place "$(either auto here)" ./shot
expect 0 588895
