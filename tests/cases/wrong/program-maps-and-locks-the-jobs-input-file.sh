# `vp run program <file`: what works on a regular file works on stdin, which fstat calls one.
cluster 2
seq 300 >file
cat >program.py <<'END'
import fcntl, mmap, os
for name, call in dict(mmap=lambda: mmap.mmap(0, 0, prot=mmap.PROT_READ), flock=lambda: fcntl.flock(0, fcntl.LOCK_SH),
                       fadvise=lambda: os.posix_fadvise(0, 0, 0, os.POSIX_FADV_SEQUENTIAL)).items():
    try:
        call()
    except OSError as error:
        print(name, error.strerror)
END
try job 20 sh -c "$(either 'vp run' '') python3 program.py <file"
expect 0 ""
