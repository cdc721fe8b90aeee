# The farm gives each job a TMPDIR. A program on the job's first node, with its three standard streams redirected, reaches the job's
# terminal by /dev/tty. Control: the farm gives jobs no TMPDIR.
cat >at_terminal.py <<'END'
import os, pty, select, sys, time
pid, terminal = pty.fork()
if pid == 0: os.execvp(sys.argv[1], sys.argv[1:])
shown, end = b"", time.time() + 15
while select.select([terminal], [], [], max(end - time.time(), 0))[0]:
    try: shown += os.read(terminal, 4096)
    except OSError: break
print(*shown.decode().split())
END
cat >shot <<'END'
/bin/sh -c 'echo prompt >/dev/tty' </dev/null >/dev/null 2>&1
echo $?
END
mkdir -m 1777 scratch
if control; then vp cluster up --nodes 1; else vp cluster up --nodes 1 --scratch /mnt/scratch; fi >/dev/null
try shot 30 python3 at_terminal.py vp run shot
expect 0 "prompt 0"
