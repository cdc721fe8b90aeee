# A frame locks the file that its script opens with `3>depth`, and writes to it. After `vp resume` that file still has its text.
machines 2
cat >render.py <<END
import fcntl, os, struct
$(either 'fcntl.fcntl(3, fcntl.F_OFD_SETLKW, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0))' '')
os.write(3, b"depth")
open("picture", "w")
END
echo 'need -o picture python3 render.py 3>depth' >shot.sh
job=$(on 1 vp run --detach --retry 0 shot.sh)
on 1 vp wait "$job"
[ "$(cat depth)" = depth ]
on 1 vp resume "$job"
try shot 15 on 1 vp wait "$job"
output=$(cat depth) seen+=", and left '$output'"
expect 0 depth
