# A program on the file server fills a picture through a mapping, unmaps and closes it, prints its name and goes on. The script reads that name, and has another machine
# change the picture through a mapping. The two never have it mapped at once, and the job succeeds, as on one machine, which is the control.
plan='--cores 2 --tag 1=first --tag 2=second' machines 2
mkdir files
echo scene >files/scene
start view on 2 nfs-like -o rw files
await said view mounted
cat >pass.py <<'END'
import mmap, sys, time
def paint(file, at, colour):
    file.truncate(2)
    with file, mmap.mmap(file.fileno(), 0) as picture:
        picture[at] = ord(colour)
if len(sys.argv) == 2:
    paint(open(sys.argv[1], "r+b"), 1, "B")
else:
    paint(open("files/picture", "w+b"), 0, "A")
    print("files/picture", flush=True)
    time.sleep(4)
END
try job 30 on 1 vp run -c 'need -t first python3 pass.py | while read -r name; do need -t "$1" python3 pass.py "$name" </dev/null; done; cat files/picture' shot "$(either second first)"
expect 0 AB
