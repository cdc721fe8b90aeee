# Two frames on two machines each make a scratch file of their own, fill it through a mapping, unmap it and remove it.
# The mounts number the inodes themselves, as many FUSE programs do. The job succeeds. Control: the frames are on one machine.
plan='--cores 2 --tag 1=first --tag 2=second' machines 2
caching='' options=own_numbers file_server 1 2
cat >frame.py <<'END'
import mmap, os, sys, time
name = "files/" + sys.argv[1]
while sys.argv[1] == "second" and not os.path.exists("first"): time.sleep(0.05)
with open(name, "w+b") as file:
    file.truncate(4096)
    with mmap.mmap(file.fileno(), 0) as picture:
        time.sleep(0.1)
        picture[:3] = b"new"
if sys.argv[1] == "first":
    os.remove(name)
    time.sleep(1)
os.close(os.open(sys.argv[1] + "-soon", os.O_RDONLY))
os.rename(sys.argv[1] + "-soon", sys.argv[1])
while not os.path.exists("second"): time.sleep(0.05)
END
touch first-soon second-soon
try job 30 on 1 vp run -c "need -t $(either first second) python3 frame.py first & need -t second python3 frame.py second && wait \$!"
expect 0 ''
