# A script takes a lock and hands it to a frame on another machine, as its output. That writes a file, keeps it open, and closes the lock.
# Whoever gets the lock next finds the bytes, as on one machine, which is the control.
on_nfs new <<'END'
#!/bin/sh
echo old >scene
exec 9>>lock
flock 9
need -t second python3 -c '
import os, time
while "waiting" not in os.listdir(): time.sleep(0.05)
os.write(os.open("scene", os.O_WRONLY), b"new\n")
os.close(1)
while "over" not in os.listdir(): time.sleep(0.05)' >&9 9>&- &
exec 9>&-
mkdir waiting
flock lock cat scene
mkdir over
wait
END
