# A tool gives `vp run` a pseudo-terminal as its stdout, and stops reading. SIGINT still stops the job. Control: a pipe.
cluster 2
cat >tool.py <<'END'
import os, subprocess, time
reader, writer = os.pipe() if os.environ["CONTROL"] else os.openpty()
client = subprocess.Popen(["vp", "run", "yes"], stdout=writer)
os.read(reader, 1)
time.sleep(1)
client.send_signal(2)
print("sent", flush=True)
time.sleep(1000)
END
start tool python3 tool.py
await said tool sent
within 10 listed 'length == 0' || fail "10 s after SIGINT the job still has: $(vp ps --json | jq -c 'map(.command)')"
