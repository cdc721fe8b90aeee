# A path such as /dev/fd/N opens an inherited file anew, as on Linux. So a frame under `need` can read a scene that its parent
# passed as a memfd, on any kind of node. The control's need runs beside its parent.
plan='--tag 1=near --tag 2-3=far' machines 3
cat >shot <<'END'
#!/usr/bin/python3
import os, subprocess, sys
scene = os.memfd_create("scene")
os.write(scene, b"scene\n")
subprocess.run(["need", "-t", sys.argv[1], "cat", f"/dev/fd/{scene}"], pass_fds=[scene])
END
chmod +x shot
try shot 30 on 1 vp run ./shot "$(either far near)"
expect 0 scene
