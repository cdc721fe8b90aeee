# A program holds a record lock on a file that a frame on another machine has open for appending. It opens the file once
# more, to append. It still holds the lock. So it does when it takes a record lock on a log that it has locked by `flock`.
machines 2
cat >frame.py <<'END'
import fcntl, os, subprocess
def is_held(how, name):
    probe = f"import fcntl; fcntl.{how}(open('{name}', 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    return subprocess.run(["python3", "-c", probe], stderr=subprocess.DEVNULL).returncode
first = open("one", "r+")
fcntl.lockf(first, fcntl.LOCK_EX)
second = open("one", "a")
print(is_held("lockf", "one"))
both = open("two", "a")
fcntl.flock(both, fcntl.LOCK_EX)
fcntl.lockf(both, fcntl.LOCK_EX)
print(is_held("flock", "two"), is_held("lockf", "two"))
END
try shot 30 on 1 vp run --place here -c "exec 3>>one 4>>two; (exec 3>&- 4>&-; migrate $(either 2 1); exec python3 frame.py)"
expect 0 "1 1 1"
