# Frames on three machines add to a counter under locks of different widths, which all
# cover byte 5. Each then gives up all but a byte of its own, and keeps that for a moment. No update is lost. Control: they run on one machine.
machines 3
file_server 1 2 3
: >server/lock
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, sys, time
file, own = open("files/lock", "r+"), 10 + int(sys.argv[1])
for turn in range(12):
    fcntl.lockf(file, fcntl.LOCK_EX, *[(own - 4, 5), (1, 5), (4, 3)][turn % 3])
    count = int(open("counter").read())
    time.sleep(0.01)
    with open("counter", "w") as counter: print(count + 1, file=counter)
    fcntl.lockf(file, fcntl.LOCK_UN, own, 0)
    time.sleep(0.05)
    fcntl.lockf(file, fcntl.LOCK_UN)
END
chmod +x frame
echo 0 >counter
try shot 60 on 1 vp run --place here -c 'for n; do (migrate $n; exec ./frame $n) & done; wait; cat counter' shot $(either "1 2 3" "1 1 1")
expect 0 36
