# A launcher leaves a fast timer running, with its signal ignored. Its frame runs under `need` as it does under `env`.
cat >launcher.py <<'END'
import os, signal, sys
signal.signal(signal.SIGALRM, signal.SIG_IGN)
signal.setitimer(signal.ITIMER_REAL, 2e-6, 2e-6)
os.execvp(sys.argv[1], [sys.argv[1], "python3", "-c", "print('rendered')"])
END
cluster 3
try job 20 vp run python3 launcher.py "$(either need env)"
expect 0 rendered
