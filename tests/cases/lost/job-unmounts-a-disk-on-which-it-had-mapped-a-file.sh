# A program mounts a disk, fills a file there through a mapping, unmaps and closes it, and unmounts the disk. Control: on plain Linux.
machines 2
mkdir disk
cat >fill.py <<'END'
import mmap, subprocess
subprocess.run("mount -t tmpfs tmpfs disk".split(), check=True)
with open("disk/tile", "w+b") as file:
    file.truncate(4096)
    with mmap.mmap(file.fileno(), 0) as pixels:
        pixels[0] = 1
subprocess.run("umount disk".split(), check=True)
END
try job 30 on 1 $(either 'vp run' env) python3 fill.py
expect 0 ''
