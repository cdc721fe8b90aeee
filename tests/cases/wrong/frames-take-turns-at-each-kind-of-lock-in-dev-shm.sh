# Frames on three machines take turns at a lock in /dev/shm: a folder, a link, and a file that is made only if it is new. Each adds to a count
# on the shared disk. No update is lost, and the job succeeds. The control has the lock in /tmp.
install /dev/stdin frame <<'END'
#!/usr/bin/python3
import os, sys, time
lock = sys.argv[1]
kinds = [(os.mkdir, os.rmdir), (lambda path: os.symlink("held", path), os.unlink), (lambda path: open(path, "x").close(), os.unlink)]
for take, give in 3 * kinds:
    while True:
        try:
            take(lock)
            break
        except FileExistsError:
            time.sleep(0.01)
    with open("count", "r+") as count:
        seen = int(count.read())
        time.sleep(0.05)
        count.seek(0)
        print(seen + 1, file=count)
    give(lock)
END
echo 0 >count
plan='--tag 3=third' machines 3
try shot 60 on 1 vp run --place here -c './frame $1 & (migrate 2; ./frame $1) & need -t third ./frame $1; wait; cat count' shot "$(either /dev/shm /tmp)/lock"
expect 0 27
