# Frames lock the second byte of a file while they add to a counter, and lose no update.
# Control: they lock the first byte.
machines 4
file_server 1 2 3 4
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, sys, time
with open("files/lock", "a") as lock:
    fcntl.lockf(lock, fcntl.LOCK_EX, 1, int(sys.argv[1]))
    count = int(open("counter").read())
    time.sleep(0.7)
    with open("counter", "w") as counter: print(count + 1, file=counter)
END
chmod +x frame
echo 0 >counter
try shot 25 on 1 vp run -c "for n in 1 2 3 4; do ./frame $(either 1 0) & done; wait; cat counter"
expect 0 4
