# A `need -o` asks how much room the disk has for the file that its script opens with `3>depth`, and later has it written out with
# sync_file_range. Both work, as on any file. Control: the need has no `-o`.
cluster 1
cat >render.py <<'END'
import ctypes, os
print("room" if os.fstatvfs(3).f_bavail else "full")
os.write(3, b"depth")
everything, write = ctypes.c_long(0), 2
print("failed" if ctypes.CDLL(None).sync_file_range(3, everything, everything, write) else "written")
open("picture", "w")
END
echo "need $(either '-o picture' '') python3 render.py 3>depth" >shot.sh
try shot 15 vp run --retry 1 shot.sh
expect 0 'room written'
