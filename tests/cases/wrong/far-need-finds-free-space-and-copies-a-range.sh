# A need on another machine than its script's asks how much room there is for the file that it has as `3>`, fills it with copy_file_range, and
# has it written out with sync_file_range. All work, as on any file. Control: it runs on the script's machine.
plan='--tag 2=far' machines 2
cat >render.py <<'END'
import ctypes, os
print("room" if os.fstatvfs(3).f_bavail else "full")
scene = os.open("scene", os.O_RDONLY)
while os.copy_file_range(scene, 3, 1 << 30):
    pass
everything, write = ctypes.c_long(0), 2
print("failed" if ctypes.CDLL(None).sync_file_range(3, everything, everything, write) else "written")
END
seq 100000 >scene
try shot 20 on 1 vp run --place here -c "exec 3>depth; need $(either '-t far' '') python3 render.py; cmp scene depth"
expect 0 'room written'
