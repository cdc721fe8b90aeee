# Each machine has made its own virtual environment, with a large renderer and compiled modules, and has its own settings, font cache and
# list of libraries. The shot is submitted on a workstation with other software, whose node takes no work, or on a machine of the farm.
# It uses every machine, and a frame that holds that software moves off the one that has an old scene in a folder named like a cache.
plan='--cores 1 --no-work 4' machines 4
echo 'int usleep(); char table[3 << 20] = {1}; int main() { usleep(300000); }' | build renderer
cat >set-up <<'END'
mount -t tmpfs tmpfs /opt && cd /opt
python3 -m venv --without-pip venv
echo "import subprocess" >"$(echo venv/lib/*/site-packages)/shot.py"
venv/bin/python -c 'import shot'
cp /mnt/renderer venv/bin
mkdir -p home/.config/blender home/.cache/fontconfig geocache
hostname | tee home/.config/blender/recent-files.txt home/.cache/fontconfig/fonts >libraries
echo new >geocache/shot.abc
cat /etc/ld.so.cache >>own.cache && hostname >>own.cache && mount --bind own.cache /etc/ld.so.cache
END
for n in 1 2 3 4; do on $n sh -e set-up; done
on 4 sh -c 'echo >>/opt/venv/bin/renderer'
cat >frame <<'END'
import glob, os, shot, socket, sys
for setting in glob.glob("/opt/home/.c*/*/*"): open(setting).read()
held = open("/opt/venv/bin/renderer")
shot.subprocess.run("/opt/venv/bin/renderer", check=True)
print(open(sys.argv[1]).read().strip() if sys.argv[1:] else socket.gethostname())
END
for desk in 1 4; do
	try job 30 on $desk vp run -c 'for f in 1 2 3 4 5 6; do need /opt/venv/bin/python frame & done | sort -u'
	expect 0 'render1 render2 render3'
	[ ! -s job.err ] || fail "$seen"
done
on 2 sh -c 'echo old >/opt/geocache/shot.abc'
try job 30 on 1 vp run -c 'for f in 1 2 3; do need /opt/venv/bin/python frame /opt/geocache/shot.abc & done; wait'
expect 0 'new new new'
