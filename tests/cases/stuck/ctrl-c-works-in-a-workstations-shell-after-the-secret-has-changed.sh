# An artist on a workstation has a command running in `vp shell` while the secret is changed, and fetches a new ticket after the second step.
# No job is harmed: Ctrl-C still ends the command, and the shell prompts again.
# Time limit: 120 s
machines 4
workstation
cat >artist.py <<'END'
import os, pty, select, sys, time
pid, terminal = pty.fork()
if pid == 0:
    os.execvpe("vp", ["vp", "shell"], dict(os.environ, TERM="dumb"))
screen = ""
def shows(text, seconds):
    global screen
    end = time.time() + seconds
    while text not in screen and time.time() < end:
        if select.select([terminal], [], [], 0.02)[0]: screen += os.read(terminal, 65536).decode(errors="replace")
    return text in screen
os.write(terminal, b"(echo begun $((1 + 1)); exec sleep 1000)\n")
if not shows("begun 2", 20): sys.exit(f"set-up: {screen!r}")
print("started", flush=True)
while not os.path.exists("go"): time.sleep(0.1)
os.write(terminal, b"\x03")
time.sleep(1)
os.write(terminal, b"echo back $((2 + 2))\n")
if not shows("back 4", 10): sys.exit(f"the screen has {screen[-200:]!r}")
END
start artist on 9 env --default-signal python3 artist.py
await said artist started
control || for step in 1 2 3; do
	await on 1 vp cluster rekey /run/farm/198.18.0.1/private >/dev/null
	for n in 2 3 4; do cp /run/farm/198.18.0.1/private/{credentials,etcd.crt,etcd.key} /run/farm/198.18.0.$n/private; done
	for n in 1 2 3 4; do on $n vp cluster reload; done
	for n in 1 2 3; do on $n vp cluster restart etcd$n; sleep 2; done
	[ $step != 2 ] || { on 1 vp cluster ticket /run/new-ticket >/dev/null; mv /run/new-ticket /run/ticket9; }
done
await all_up 4
touch go
finish artist 30
expect 0 started
