# Frames on three machines each lock a record of their own with lockf(3), which counts from the offset. None waits. Control: one machine.
machines 3
file_server 1 2 3
head -c 4096 /dev/zero >server/lock
cat >frame <<"END"
#!/usr/bin/python3
import fcntl, sys, time, os, random, struct, sqlite3
me=int(sys.argv[1])
f=os.open("files/lock",os.O_RDWR); os.lseek(f,8*me,0); os.lockf(f,os.F_LOCK,8); open(f"has{me}","w")
while not all(os.path.exists(f"has{k}") for k in range(1,7)): time.sleep(.1)
print("ok")
END
chmod +x frame
try shot 15 on 1 vp run --place here -c 'i=0; for n; do i=$((i+1)); (migrate $n; exec ./frame $i) & done; wait' shot $(either "1 2 3 1 2 3" "1 1 1 1 1 1"); expect 0 "ok ok ok ok ok ok"
