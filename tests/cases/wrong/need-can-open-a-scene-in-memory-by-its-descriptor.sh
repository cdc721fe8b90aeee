# A launcher builds a scene in memory, with memfd_create, and names it to its renderer as /dev/fd/N.
# The renderer can open it under `need -o`, in a job with `--retry` as in one without.
cluster 1
cat >shot.py <<'END'
import os, subprocess
scene = os.memfd_create("scene")
os.write(scene, b"dragon\n")
subprocess.run(["need", "-o", "picture", "sh", "-c", f"cat /dev/fd/{scene} >picture"], pass_fds=[scene], check=True)
print(open("picture").read(), end="")
END
try shot 15 vp run $(either '--retry 1' '') python3 shot.py
expect 0 dragon
