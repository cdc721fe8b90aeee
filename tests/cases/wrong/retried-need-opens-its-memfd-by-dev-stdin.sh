# A program whose stdin is a memfd can open it as /dev/stdin, also under `need --retry` on a farm. Control: a plain `need`.
machines 3
cat >shot.py <<'END'
import os, subprocess, sys
scene = os.memfd_create("scene")
os.write(scene, b"whole\n")
sys.exit(subprocess.run(["need", *sys.argv[1:], "cat", "/dev/stdin"], stdin=scene).returncode)
END
try job 20 on 1 vp run python3 shot.py $(either '--retry 1' '')
expect 0 whole
