# Commands that have given up their supplementary groups, have System V objects of their own, or run under `ionice`,
# `setarch -R` and `choom`, are the same wherever they start.
cat >shot.py <<'END'
import ctypes, os, subprocess
c = ctypes.CDLL(None)
def settings():
    c.syscall(251, 1, 0, 3 << 13)  # ioprio_set: idle
    c.personality(0x40000)  # ADDR_NO_RANDOMIZE
    with open("/proc/self/oom_score_adj", "w") as file: file.write("900")
    with open("/proc/self/coredump_filter", "w") as file: file.write("0x11")
usual = os.readlink("/proc/self/ns/ipc")
for prepare, show in ((lambda: os.setgroups([4711]), "id -G"),
                      (lambda: c.unshare(0x08000000), f"[ $(readlink /proc/self/ns/ipc) = {usual} ] || echo own"),
                      (settings, "echo $(ionice) $(cat /proc/self/personality /proc/self/oom_score_adj /proc/self/coredump_filter)")):
    commands = [subprocess.Popen(["sh", "-c", f"sleep 0.3; {show}"], preexec_fn=prepare, stdout=subprocess.PIPE, text=True)
                for _ in range(4)]
    print(*{command.communicate()[0].strip() for command in commands}, sep="|")
END
trigger cluster 4
try shot 30 $(either "vp run" env) python3 shot.py
expect 0 '0 4711 own idle 00040000 900 00000011'
