# A frame looks for a key press as ffmpeg does, under `need -o`, in a job that Python runs with no input. It is rendered.
# The control runs it from a shell, with no input either.
vp cluster up --nodes 1 --cores 2 >/dev/null
cat >encode.py <<'END'
import os, select
if select.select([0], [], [], 0)[0]: os.read(0, 1)
open("movie", "w").write("frames")
END
if control; then
	try job 20 vp run need -o movie python3 encode.py
else
	try job 20 env PYTHONPATH=/mnt/lib/python python3 -B -c 'import sys, vproc
done = vproc.Cluster().run("need -o movie python3 encode.py")
sys.stderr.write(done.stderr)
sys.exit(done.returncode)'
fi
expect 0 ""
