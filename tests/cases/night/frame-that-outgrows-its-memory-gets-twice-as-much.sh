# A renderer wants 150 MiB and its need has 100. Its wrapper takes no notice of its death. With `--on memory` it is run again in
# 200. Control: it wants 20.
vp cluster up --nodes 2 --memory 1G >/dev/null
cat >render <<SHOT
import os, time
scene = b"x" * ($(either 150 20) << 20)
time.sleep(3)
print("rendered", os.environ["VP_ATTEMPT"])
SHOT
try shot 30 vp run bash -c "need -m 100M --retry 3 --on memory bash -c 'python3 render; true'"
expect 0 "rendered $(either 2 1)"
