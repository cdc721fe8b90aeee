# A program makes a pipe non-blocking and spawns a worker that inherits it. The worker's end stays so when the program is moved.
cat >worker.py <<'END'
import os, time
print(os.getppid(), file=open("pid", "w"), flush=True)
while not os.path.exists("over"):
    time.sleep(0.05)
print("blocking" if os.get_blocking(0) else "non-blocking")
END
cat >pool.py <<'END'
import os, sys
reader, writer = os.pipe()
os.set_blocking(reader, False)
os.posix_spawn(sys.executable, ["python3", "worker.py"], os.environ, file_actions=[(os.POSIX_SPAWN_DUP2, reader, 0)])
os.wait()
END
cluster 2
start job env VP_NODE=1 vp run --place here python3 pool.py
await test -s pid
trigger vp migrate "$(cat pid)" 2
touch over
finish job 20
expect 0 non-blocking
