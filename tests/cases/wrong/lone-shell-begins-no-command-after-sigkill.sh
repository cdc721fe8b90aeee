# Once its caller has collected a standalone shell that got SIGKILL, the script finishes the command that it was in at most. One that its caller
# has seen stopped does under 1,000 more, and goes on after SIGCONT. Control: dash.
cat >caller <<'END'
import os, signal, subprocess, sys, time
def lines():
    return os.stat("log").st_size
def await_lines(count):
    while lines() < count:
        time.sleep(0.001)
for _ in range(10):
    open("log", "w").close()
    shell = subprocess.Popen([sys.argv[1], "-c", "while :; do echo >>log; done"], stdout=subprocess.PIPE)
    await_lines(1)
    if sys.argv[2] == "stop":
        shell.send_signal(signal.SIGSTOP)
        os.waitpid(shell.pid, os.WUNTRACED)
        before = lines()
        time.sleep(0.2)
        if lines() - before >= 1000:
            sys.exit(f"{lines() - before} commands ran after SIGSTOP")
        shell.send_signal(signal.SIGCONT)
        await_lines(before + 2000)
    shell.kill()
    shell.wait()
    before = lines()
    shell.stdout.read()
    if lines() - before > 1:
        sys.exit(f"{lines() - before} commands ran after SIGKILL")
END
for way in kill stop; do
	try caller 40 python3 caller "$(either vsh dash)" "$way"
	expect 0 ''
done
