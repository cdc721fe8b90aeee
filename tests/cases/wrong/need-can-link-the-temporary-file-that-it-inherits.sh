# A frame fills a file from O_TMPFILE that it has inherited, and then gives it the picture's name with linkat.
cluster 1
cat >render.py <<'END'
import os, sys
os.write(int(sys.argv[1]), b"rendered")
os.link("/proc/self/fd/" + sys.argv[1], "picture", dst_dir_fd=os.open(".", os.O_RDONLY), follow_symlinks=True)
END
cat >shot.py <<'END'
import os, subprocess, sys
draft = os.open(".", os.O_TMPFILE | os.O_WRONLY, 0o644)
subprocess.run(["need", *sys.argv[1:], "python3", "render.py", str(draft)], pass_fds=[draft], check=True)
print(open("picture").read())
END
try shot 15 vp run --retry 1 python3 shot.py $(either '-o picture' '')
expect 0 rendered
