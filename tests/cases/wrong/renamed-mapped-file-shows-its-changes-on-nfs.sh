# A program has mapped a file and closed it. A far child renames and changes that file, and the program then sees the change.
on_nfs 'old new' <<'END'
#!/usr/bin/python3 -S
import ctypes, mmap, os, pathlib, subprocess
pathlib.Path("texture").write_text("old")
fd, c = os.open("texture", os.O_RDONLY), ctypes.CDLL(None)
c.mmap.restype = ctypes.c_void_p
pages = c.mmap(None, 3, mmap.PROT_READ, mmap.MAP_SHARED, fd, 0)
os.close(fd)
print(ctypes.string_at(pages, 3).decode())
subprocess.run(["need", "-t", "far", "sh", "-c", "mv texture kept; echo new 1<>kept"])
print(ctypes.string_at(pages, 3).decode())
END
