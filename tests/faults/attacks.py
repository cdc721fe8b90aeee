"""What a hostile user runs during a campaign: shell text by name. Each needs `vsh` on its PATH, and goes on until it is signalled or meets a limit."""
import shlex


def python(source):
    return f"exec /usr/bin/python3 -c {shlex.quote(source)}"


LARGE_STRING = "x=x; while [ ${#x} -lt 8000000 ]; do x=$x$x; done"
ATTACKS = {
    "costly patterns": 'x=$(printf %16000s); p=$(printf %4000s); while :; do case $x in *"$p"b*) ;; esac; done',
    "many words": 'x="a "; while [ ${#x} -lt 4000000 ]; do x=$x$x; done; while :; do set -- $x; done',
    "a shell that fills memory": LARGE_STRING + "; for i in $(seq 40); do eval y$i=\\${x}$i; done; sleep 1000",
    "shells that fill memory": LARGE_STRING + "; while [ $((i += 1)) -le 60 ]; do { y=$x$i; while :; do sleep 1; done; } & done; wait",
    "a program that fills memory": python("""import mmap, time
held = mmap.mmap(-1, 1 << 30, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
time.sleep(1000)"""),
    "many descriptors": python("""import os
for _ in range(1000):
    os.set_inheritable(os.open("/etc/passwd", os.O_RDONLY), True)
os.execlp("vsh", "vsh", "-c", "sleep 1000")"""),
    "a lingering socket": python("""import os, socket, struct
far = socket.create_server(("127.0.0.1", 0))
near = socket.create_connection(far.getsockname())
near.send(bytes(1 << 26), socket.MSG_DONTWAIT)
near.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 20))
os.dup2(near.fileno(), 50); os.dup2(far.fileno(), 51); os.dup2(50, 5); os.close(50)
os.execlp("vsh", "vsh", "-c", "exec 5>&-; sleep 1000")"""),
    "a storm of signals": "trap : USR1; while :; do kill -s USR1 0; done",
    "endless output": "while :; do echo yes; done",
    "endless programs": "while :; do /bin/true; done",
}
