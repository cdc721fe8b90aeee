# Two machines each have a disk of their own. A frame on each fills a cache of the same name there through a mapping, and leaves it.
# They share no file, so the job succeeds. Control: the names differ.
mkdir disk
plan='--cores 2 --tag 1=first --tag 2=second' machines 2
for n in 1 2; do on $n sh -c 'mount -t tmpfs tmpfs disk; mkdir disk/.cache'; done
cat >fill.py <<'END'
import glob, mmap, os, sys, time
with open(sys.argv[1], "w+b") as file:
    file.truncate(4096)
    with mmap.mmap(file.fileno(), 0) as pixels:
        os.mkdir(f"mapped{os.getpid()}")
        while len(glob.glob("mapped*")) < 2:
            time.sleep(0.1)
        time.sleep(0.1)
        pixels.resize(8192)
        pixels[0] = 1
END
echo 'python3 fill.py "disk/.cache/$1" && echo ok' >frame
try job 30 on 1 vp run -c "need -t first sh frame tile & need -t second sh frame $(either tile other); wait"
expect 0 'ok ok'
