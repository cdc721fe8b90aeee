# A dispatcher gives each worker a frame's number through a socket pair, as multiprocessing.Pipe and Node.js do.
# Under `need`, each worker's poll finds its number, wherever it runs.
plan='--cores 2' machines 3
install /dev/stdin shot <<'END'
#!/usr/bin/python3
import subprocess, sys
from multiprocessing.connection import Connection, Pipe
if sys.argv[1:2] == ["worker"]:
    tasks = Connection(int(sys.argv[2]))
    while tasks.poll(1):
        open(f"{tasks.recv()}.exr", "w").close()
    sys.exit()
workers = []
for frame in 1, 2, 3:
    ours, theirs = Pipe()
    ours.send(frame)
    command = [*sys.argv[1:], "./shot", "worker", str(theirs.fileno())]
    workers.append((ours, subprocess.Popen(command, pass_fds=[theirs.fileno()])))
sys.exit(any([worker.wait() for _, worker in workers]))
END
try shot 25 on 1 vp run ./shot $(either 'need -c 2' env)
[ "$status: $(echo *.exr)" = "0: 1.exr 2.exr 3.exr" ] || fail "$seen, and made only $(echo *.exr)"
