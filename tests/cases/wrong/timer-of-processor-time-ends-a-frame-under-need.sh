# A launcher limits its frame's processor time with a timer, which ends the frame under `need` as it does under `env`.
cat >launcher.py <<'END'
import signal, subprocess, sys
frame = [sys.argv[1], "python3", "-c", "import time\nwhile time.process_time() < 3: pass"]
status = subprocess.run(frame, preexec_fn=lambda: signal.setitimer(signal.ITIMER_PROF, 0.5)).returncode
print(signal.Signals(-status).name if status < 0 else "ran on")
END
cluster 3
try job 30 vp run python3 launcher.py "$(either need env)"
expect 0 SIGPROF
