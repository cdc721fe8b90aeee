# A child that has ended has left no more than its pipe holds. So once it has been waited for, FIONREAD counts the rest of its output,
# and one read of 64 KiB takes it, for short lines, long output and several writers too. A reader that has left the pipe's node needs a larger buffer.
# The control keeps the job on one node.
install /dev/stdin shot <<'END'
#!/usr/bin/python3
import fcntl, os, subprocess, sys, termios, time
def begin(*commands):
    pipe, inlet = os.pipe()
    frames = [subprocess.Popen(command, stdout=inlet) for command in commands]
    os.close(inlet)
    return pipe, frames
def finish(name, pipe, frames, whole, piece=8192, last_piece=65536):
    size = 0
    while any(frame.poll() is None for frame in frames):
        size += len(os.read(pipe, piece))
        time.sleep(0.003)
    counted = int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), "little")
    last = len(os.read(pipe, last_piece))
    os.close(pipe)
    if (counted, size + last) != (last, whole):
        print(name, end=" ")
def far(node, count, seq="seq"):  # By then the home has seen that this program has closed the write end.
    return ["vsh", "-c", f"{sys.argv[1]} {node}; for i in 1 2; do sleep 0.3; /bin/echo; done; exec {seq} {count}"]
for pipe, frames in [begin(["seq", "100000"]) for _ in range(8)]:
    finish("placed", pipe, frames, 588895)
finish("short", *begin(far(2, 100000)), 588897)
finish("lines", *begin(far(2, 40000, "stdbuf -oL seq")), 228896)
finish("long", *begin(far(2, 600000)), 4088897, 32768)
finish("several", *begin(*(far(2 + n % 3, 50000) for n in range(6))), 6 * 288896, 32768)
left = begin(far(2, 100000))
subprocess.run(["vsh", "-c", f"{sys.argv[1]} {os.getpid()} 4"], check=True)
finish("left", *left, 588897, last_piece=16 << 20)
print("whole")
END
machines 4
try shot 80 on 1 vp run --place "$(either auto here)" ./shot "$(either migrate :)"
expect 0 whole
