# A script opens a lock file, and runs a program on another machine. The first node is
# drained. The program then locks the file, and that keeps out a program on a third machine. Control: there is no drain.
machines 4
file_server 1 2 3 4
: >server/lock
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, time
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.02)
open("begun", "w").close()
wait_for("go")
fcntl.flock(9, fcntl.LOCK_EX)
open("held", "w").close()
wait_for("tried")
END
chmod +x frame
start shot on 1 vp run --place here -c '(migrate 4; exec 9>files/lock; migrate 2; exec ./frame) &
until [ -e held ]; do sleep 0.05; done
flock -n files/lock echo both || echo one; : >tried; wait'
await test -e begun
trigger on 1 vp drain 4
touch go
finish shot 30
expect 0 one
