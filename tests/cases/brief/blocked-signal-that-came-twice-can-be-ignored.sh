# A program has blocked a signal, which then comes twice. It sets the signal to be ignored, and goes on. The control runs on plain Linux.
trigger cluster 1
cat >frame.py <<'END'
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
for _ in range(2): os.kill(os.getpid(), signal.SIGUSR1)
signal.signal(signal.SIGUSR1, signal.SIG_IGN)
print(len(signal.sigpending()), "pending")
END
try frame 10 $(either 'vp run' env) python3 frame.py
expect 0 "0 pending"
