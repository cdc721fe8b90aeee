# Ctrl-C sends SIGTERM only to a program that ignores SIGINT because a shell started it with `&`. One whose launcher, in Python,
# has it ignore SIGINT and SIGQUIT keeps its grace. In the control the launcher has it ignore only SIGINT.
cluster 3
cat >launcher.py <<'END'
import signal, subprocess, sys
def shield():
    for name in sys.argv[1:]:
        signal.signal(getattr(signal, name), signal.SIG_IGN)
signal.signal(signal.SIGINT, lambda *_: None)
frame = "import time; print('ready', flush=True); time.sleep(2); print('saved')"
print(subprocess.run([sys.executable, "-c", frame], preexec_fn=shield).returncode)
END
start shot vp run --grace 10 python3 launcher.py SIGINT $(either SIGQUIT '')
await said shot ready
signal INT shot
finish shot 20
[ "$output" = 'ready saved 0' ] || fail "$seen"
