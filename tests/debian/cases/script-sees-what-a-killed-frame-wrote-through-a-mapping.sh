# A frame maps its picture, closes the descriptor and fills the picture. Then it is killed, crashes, or executes another program.
# The script that has waited for it finds the picture.
on_nfs 'new new new' <<'END'
#!/bin/sh
cat >frame.py <<'PYTHON'
import ctypes, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
fd = os.open("picture", os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 4)
picture = libc.mmap(None, 4, 3, 1, fd, 0)
os.close(fd)
ctypes.memmove(picture, b"new\n", 4)
exec(sys.argv[1])
PYTHON
ulimit -c 0
for end in 'os.kill(os.getpid(), 9)' 'ctypes.string_at(0)' 'os.execlp("true", "true")'; do
	need -t second python3 frame.py "$end"
	tr '\0' 0 <picture
	rm picture
done
END
