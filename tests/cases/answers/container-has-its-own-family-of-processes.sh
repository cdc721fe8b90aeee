# In a PID namespace, the first process adopts orphans, groups and threads can be signalled, and a parent sees which signal stopped or ended its child.
# Control: plain Linux.
cat >family.py <<'END'
import os, signal, subprocess, threading, time
print(os.getpid(), os.getppid())
if os.fork() == 0:
    if os.fork() == 0:
        while os.getppid() != 1: time.sleep(0.01)
        os._exit(7)
    os._exit(3)
print(*sorted(os.waitstatus_to_exitcode(os.wait()[1]) for _ in range(2)))
group = subprocess.Popen(["sleep", "30"], start_new_session=True)
os.kill(group.pid, signal.SIGSTOP)
print(os.WSTOPSIG(os.waitpid(group.pid, os.WUNTRACED)[1]))
os.killpg(group.pid, signal.SIGHUP)
os.killpg(group.pid, signal.SIGCONT)
print(group.wait())
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
thread = threading.Thread(target=lambda: print(signal.sigwaitinfo([signal.SIGUSR1]).si_pid))
thread.start()
signal.pthread_kill(thread.ident, signal.SIGUSR1)
thread.join()
print(subprocess.check_output(["unshare", "--pid", "--fork", "sh", "-c", "echo $$"], text=True).strip())
END
trigger cluster 3
try job 20 victim $(either 'vp run' env) unshare --map-root-user --pid --fork python3 -u family.py
expect 0 '1 0 3 7 19 -1 1 1'
