# A frame maps its picture, closes the descriptor as is usual, fills the picture in memory, unmaps it and ends.
# The script that has waited for it finds the picture.
on_nfs 'new new new' sh bash <<'END'
cat >frame.py <<'PYTHON'
import ctypes, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
fd = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 4)
picture = libc.mmap(None, 4, 3, 1, fd, 0)
os.close(fd)
ctypes.memmove(picture, b"new\n", 4)
libc.munmap(ctypes.c_void_p(picture), 4)
PYTHON
for n in 1 2 3; do need -t second python3 frame.py picture$n && tr '\0' 0 <picture$n; done
END
