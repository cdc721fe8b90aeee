# The main job, real frames and the Python module, with glibc 2.34 in place of the machine's own.
: >figures
for library in oldest/*/sysroot/lib64/*.so.* oldest/lib/libgcc_s.so.1; do
	echo "$library $(realpath -e "/usr/lib/x86_64-linux-gnu/${library##*/}")"
done >mounts
# One process does it all, since no other can start while only some are replaced.
python3 - <<'END'
import ctypes
MS_BIND = 4096
for line in open("mounts", "rb"):
    assert ctypes.CDLL(None).mount(*line.split(), None, MS_BIND, None) == 0
END
PATH=$PWD/oldest/bin:$PATH
hash -r
glibc=$(python3 -c 'import os; print(os.confstr("CS_GNU_LIBC_VERSION"))')
[ "$glibc" = 'glibc 2.34' ] || fail "this is $glibc"

python3 bench/main_job.py --vp "$(command -v vp)" --nodes 32 --artists 4 --trials 20 >figures 2>&1 || fail "the main job failed"

vp cluster up --nodes 4 >/dev/null
vp run bash -c 'need --each 1-20 -o "frame.{}" cp mounts "frame.{}"' || fail "the shot gave $?"
for frame in frame.{1..20}; do cmp -s mounts "$frame" || fail "$frame is wrong"; done
printed=$(PYTHONPATH=unpacked/usr/share/vproc/python python3 -c 'import vproc; print(vproc.Cluster().run("echo $((1 + 2))").stdout)')
[ "$printed" = 3 ] || fail "the Python module printed $printed"
