# A frame on a machine with the model's own disks makes its looks at full speed. Then the model mounts a new version of the tools.
# The running frame reads that one. Control: the frame is on the model.
twins=yes machines 2
mkdir tools
echo old >tools/version
cat >frame <<'END'
import os, resource, time
stops = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
before = stops()
for _ in range(1000): os.stat("tools/version")
print("unseen" if stops() - before < 500 else "seen", flush=True)
while open("tools/version").read() != "new\n": time.sleep(0.05)
print(os.uname().nodename)
END
mkdir upgrade
echo new >upgrade/version
start job on 1 bash -o pipefail -c "vp run --place here -c ': <\$TMPDIR; migrate $(either 2 1); python3 -S frame' 2>&1 | grep --line-buffered -v ^vp:"
await said job seen
on 1 mount --bind upgrade tools
finish job 20
expect 0 'unseen render1'
