# Two programs on different nodes write long lines to one terminal as fast as they can. None is torn. Control: plain Linux.
cluster 3
echo 'syswrite STDOUT, $ARGV[0] x $ARGV[1] . "\n" for 1 .. 500' >flood
cat >drive.py <<END
import contextlib, os, pty, subprocess, tty
for size in (700, 1500, 4000):
    ours, theirs = pty.openpty()
    tty.setraw(theirs)
    script = f"($(either migrate :) 2; perl flood a {size}) & ($(either migrate :) 3; perl flood b {size}); wait"
    subprocess.Popen(["$(either 'vp", "run' sh)", "-c", script], stdout=theirs)
    os.close(theirs)
    output = b""
    with contextlib.suppress(OSError):
        while True: output += os.read(ours, 1 << 16)
    print(sum(line in (b"a" * size, b"b" * size) for line in output.split()))
END
try job 30 python3 drive.py
expect 0 '1000 1000 1000'
