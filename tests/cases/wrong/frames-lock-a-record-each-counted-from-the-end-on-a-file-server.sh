# Frames on three machines each lock a record of their own, counted from the end of the file. None is refused. Control: one machine.
machines 3
file_server 1 2 3
head -c 4096 /dev/zero >server/lock
cat >frame <<"END"
#!/usr/bin/python3
import fcntl, sys, time, os, random, struct, sqlite3
me=int(sys.argv[1])
f=os.open("files/lock",os.O_RDWR); fcntl.lockf(f,fcntl.LOCK_EX|fcntl.LOCK_NB,8,-8*me,2); open(f"has{me}","w")
time.sleep(2); print("ok")
END
chmod +x frame
try shot 45 on 1 vp run --place here -c 'i=0; for n; do i=$((i+1)); (migrate $n; exec ./frame $i) & done; wait' shot $(either "1 2 3 1 2 3" "1 1 1 1 1 1"); expect 0 "ok ok ok ok ok ok"
