# A far child has filled its pipe, which the parent reads later. The parent runs another command, and then does some work of its own.
# That work is as fast as it was before the command, though it has a seccomp filter. The control's child runs beside its parent.
plan='--tag 1=near --tag 2-3=far' machines 3
install /dev/stdin shot <<'END'
#!/usr/bin/python3
import ctypes, os, struct, subprocess, sys, time
libc, allow = ctypes.CDLL(None), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7fff0000))
NO_NEW_PRIVS, SET_SECCOMP, FILTER = 38, 22, 2
def work():
    start = time.time()
    for _ in range(200000): os.getuid()
    return time.time() - start
child = subprocess.Popen(["need", "-t", sys.argv[1], "seq", "3000000"], stdout=subprocess.PIPE)
child.stdout.read(1)
time.sleep(1)
assert libc.prctl(NO_NEW_PRIVS, 1, 0, 0, 0) == libc.prctl(SET_SECCOMP, FILTER, struct.pack("HP", 1, ctypes.addressof(allow))) == 0
before = work()
subprocess.run(["true"])
after = work()
child.stdout.read()
print("as fast" if after < 10 * before + 0.5 else f"{before:.2f} s before, {after:.2f} s after")
END
try shot 50 on 1 vp run ./shot "$(either far near)"
expect 0 'as fast'
