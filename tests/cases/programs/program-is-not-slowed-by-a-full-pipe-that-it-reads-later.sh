# A far child has filled its pipe, which the parent reads later. The parent runs another command, and then does some work of its own.
# That work is as fast as it was before the command. The control's child runs beside its parent.
plan='--tag 1=near --tag 2-3=far' machines 3
install /dev/stdin shot <<'END'
#!/usr/bin/python3
import os, subprocess, sys, time
def work():
    start, file = time.time(), os.open("/dev/zero", os.O_RDONLY)
    for _ in range(200000): os.pread(file, 1, 0)
    return time.time() - start
child = subprocess.Popen(["need", "-t", sys.argv[1], "seq", "3000000"], stdout=subprocess.PIPE)
child.stdout.read(1)
time.sleep(1)
before = work()
subprocess.run(["true"])
after = work()
child.stdout.read()
print("as fast" if after < 10 * before + 0.5 else f"{before:.2f} s before, {after:.2f} s after")
END
try shot 50 on 1 vp run ./shot "$(either far near)"
expect 0 'as fast'
