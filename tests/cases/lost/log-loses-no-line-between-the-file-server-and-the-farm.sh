# The first machine is the file server, and has the log on its own disk. A frame there and one on another machine take turns to append.
# No line is lost. Control: both frames are on the second machine.
plan='--cores 2 --tag 1=first --tag 2=second' machines 2
mkdir files turn
start view on 2 nfs-like -o rw files
await said view mounted
cat >frame.py <<'END'
import os, sys, time
log = open("files/log", "a")
os.mkdir(f"turn/ready{sys.argv[1]}")
while len(os.listdir("turn")) < 2: time.sleep(0.01)
for line in range(int(sys.argv[1]), 7, 2):
    while line > 1 and not os.path.exists(f"turn/{line - 1}"): time.sleep(0.01)
    print(line, file=log, flush=True)
    os.mkdir(f"turn/{line}")
END
: >files/log
try job 30 on 1 vp run -c "need -t $(either first second) python3 frame.py 1 & need -t second python3 frame.py 2 && wait \$! && cat files/log"
expect 0 '1 2 3 4 5 6'
