# What a process has open, or mapped, shows a far child's changes. So does a file that it opens while a relative has that open for writing.
on_nfs 'new new' sh bash <<'END'
exec 3>f; echo old >&3; read -r line <f
need -t far sh -c 'echo new >f' 3>&-
read -r line <f; echo $line; cat f 3>&-
END

on_nfs 'new new' sh bash <<'END'
echo old >f
python3 -Sc 'import os,time; f=open("f","r+"); f.read(); print(os.getpid(),flush=True); time.sleep(100)' | {
read -r holder
read -r line <f
need -t far sh -c 'echo new >f' </dev/null
read -r line <f; echo $line; cat f </dev/null; kill $holder; }
END

on_nfs 'old new' sh bash <<'END'
echo old >f; exec 3<f; read -r a <&3; need -t far sh -c 'echo new >>f' 3<&-; read -r b <&3; echo $a $b
END

on_nfs 'old new' <<'END'
#!/usr/bin/python3 -S
import ctypes, mmap, os, pathlib, subprocess
pathlib.Path("texture").write_text("old")
fd, c = os.open("texture", os.O_RDONLY), ctypes.CDLL(None)
c.mmap.restype = ctypes.c_void_p
pages = c.mmap(None, 3, mmap.PROT_READ, mmap.MAP_SHARED, fd, 0)
os.close(fd)
print(ctypes.string_at(pages, 3).decode())
subprocess.run(["need", "-t", "far", "sh", "-c", "echo new 1<>texture"])
print(ctypes.string_at(pages, 3).decode())
END
