# `vp run program <file` on a workstation, whose own disk has the file. The program can map its stdin, and take a record lock on it. Control: plain Linux.
machines 2
workstation
on 9 sh -c 'seq 300 >/tmp/file'
cat >program.py <<'END'
import fcntl, mmap
for name, call in dict(mmap=lambda: mmap.mmap(0, 0, prot=mmap.PROT_READ), lockf=lambda: fcntl.lockf(0, fcntl.LOCK_SH)).items():
    try:
        call()
        print("done")
    except OSError as error:
        print(name, error.strerror)
END
try job 20 on 9 sh -c "$(either 'vp run' '') python3 program.py </tmp/file"
expect 0 "done done"
