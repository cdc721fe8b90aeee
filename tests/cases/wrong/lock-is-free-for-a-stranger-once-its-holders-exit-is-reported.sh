# Once a script has collected the subshell that held a lock, a process outside the job can take it. The case races.
# Control: the same under dash.
cat >stranger.py <<'END'
import fcntl, os, sys
lock, held = open("lock", "w"), 0
for line in sys.stdin:
    try: fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError: held += 1
    fcntl.flock(lock, fcntl.LOCK_UN)
    print(flush=True)
print(held, file=open("held", "w"))
END
cat >script <<'END'
for _ in $(seq 1000); do (exec 9>lock; flock 9; :); echo; read -r _; done
END
mkfifo answers
cluster 1
if control; then shell=dash; else shell='vp run'; fi
try job 60 bash -c "$shell script <answers | python3 stranger.py >answers"
expect 0 ''
[ "$(cat held)" = 0 ] || fail "the lock was still held $(cat held) times of 1000"
