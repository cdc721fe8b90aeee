# A program fills a work file of 30 MB through a mapping, unmaps and closes it, and removes it, ten times over. The machine's disk has room for
# three such files, so it succeeds, as on plain Linux, which is the control.
mkdir disk
mount -t tmpfs -o size=100m tmpfs disk
machines 2
cat >tiles.py <<'END'
import mmap, os
for tile in range(10):
    with open("disk/tile", "w+b") as file:
        os.posix_fallocate(file.fileno(), 0, 30 << 20)
        with mmap.mmap(file.fileno(), 0) as pixels:
            pixels[0] = 1
    os.remove("disk/tile")
print("done")
END
try job 30 $(either "on 1 vp run" env) python3 tiles.py
expect 0 'done'
