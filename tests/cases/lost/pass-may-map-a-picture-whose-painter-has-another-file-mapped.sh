# A program fills a picture through a mapping and unmaps it, but keeps its palette mapped. Then it runs a second pass on another machine,
# which changes the picture through a mapping. The job succeeds, as on one machine, which is the control.
plan='--cores 2 --tag 1=first --tag 2=second' machines 2
caching='' file_server 1 2
cat >pass.py <<'END'
import mmap, os, subprocess, sys
def paint(file, at, colour):
    file.truncate(2)
    with file, mmap.mmap(file.fileno(), 0) as picture:
        picture[at] = ord(colour)
if len(sys.argv) == 1:
    paint(open("files/picture", "r+b"), 1, "B")
else:
    open("files/palette", "w").write("red")
    palette = mmap.mmap(os.open("files/palette", os.O_RDWR), 0)
    paint(open("files/picture.part", "w+b"), 0, "A")
    os.rename("files/picture.part", "files/picture")
    subprocess.run(["need", "-t", sys.argv[1], "python3", "pass.py"], check=True)
    print(open("files/picture").read())
END
try job 30 on 1 vp run python3 pass.py "$(either second first)"
expect 0 AB
