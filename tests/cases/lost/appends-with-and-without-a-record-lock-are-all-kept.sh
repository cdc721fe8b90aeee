# Frames on three machines keep one log on the file server open, and append to it in turn. One never locks it. One holds a record
# lock throughout, opens the log again meanwhile, and reads its own lines back. One has unlocked it, and has a child write. All
# lines are there. Control: they run on one machine.
machines 3
file_server 1 2 3
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, sys, time
me, rounds = int(sys.argv[1]), 4
def wait_for(step):
    while not os.path.exists(f"step{step}"): time.sleep(0.02)
def say(step): open(f"step{step}", "w").close()
def open_log(): return os.open("files/log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
wait_for(me)
log = open_log()
with open("/dev/null", "wb", 0) as null:
    for _ in range(100): null.write(b"x")
    if me != 0: fcntl.lockf(log, fcntl.LOCK_EX, 1, me)
    for _ in range(100): null.write(b"x")
again = open_log() if me == 1 else None
if me == 2: fcntl.lockf(log, fcntl.LOCK_UN)
say(me + 1)
for round in range(rounds):
    step = 3 + 3 * round + me
    line = b"%d\n" % step
    wait_for(step)
    if me == 1 and round == 1: os.pwrite(again, line, 0)
    elif me == 2 and round == 1:
        if os.fork() == 0: os._exit(os.write(log, line) != len(line))
        assert os.wait()[1] == 0
    else:
        os.write(log, line)
        if me == 1: assert os.pread(log, 99, os.lseek(log, 0, os.SEEK_CUR) - len(line)) == line
    os.fsync(log)
    say(step + 1)
wait_for(3 + 3 * rounds)
END
chmod +x frame
: >step0
try shot 60 on 1 vp run --place here -c 'for n in 0 1 2; do (migrate $((1 + n * $1)); exec ./frame $n) & done; wait' shot "$(either 1 0)"
expect 0 ""
[ "$(xargs <server/log)" = "$(seq 3 14 | xargs)" ] || fail "the log has: $(xargs <server/log)"
