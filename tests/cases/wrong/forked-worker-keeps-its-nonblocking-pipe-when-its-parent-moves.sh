# A program makes a pipe non-blocking and forks a worker. The worker's end stays so when the program is moved.
cat >pool.py <<'END'
import os, time
reader, writer = os.pipe()
os.set_blocking(reader, False)
if os.fork() == 0:
    print(os.getppid(), file=open("pid", "w"), flush=True)
    while not os.path.exists("over"):
        time.sleep(0.05)
    print("blocking" if os.get_blocking(reader) else "non-blocking")
else:
    os.wait()
END
cluster 2
start job env VP_NODE=1 vp run --place here python3 pool.py
await test -s pid
trigger vp migrate "$(cat pid)" 2
touch over
finish job 20
expect 0 non-blocking
