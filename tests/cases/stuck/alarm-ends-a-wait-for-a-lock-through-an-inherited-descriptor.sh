# A script holds a lock in /tmp. Programs on the same machine wait for it through descriptors that the script gave them, each with an alarm,
# as Perl and Python programs do for a timeout. Every alarm ends its wait. Control: plain Linux.
machines 2
cat >take <<'END'
#!/usr/bin/python3
import fcntl, random, signal
def ring(*_): raise TimeoutError
signal.signal(signal.SIGALRM, ring)
for _ in range(80):
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.05 + random.random() / 20)
        fcntl.flock(9, fcntl.LOCK_EX)
    except TimeoutError: pass
print("done")
END
chmod +x take
try shot 25 on 1 $(either "vp run --place here" dash) -c 'exec 8>/tmp/lock; flock 8
for i in 1 2 3 4 5 6 7 8; do (exec 9>/tmp/lock; ./take; :) & done; wait'
expect 0 "done done done done done done done done"
