# A frame is given /dev/fd/3 for the file that its script opens with `3>depth`. It resolves that path, as many programs do, and
# writes to it. After `vp resume` the file still has its text. Control: the path is used as it is.
cluster 2
cat >render.py <<END
import pathlib, sys
pathlib.Path(sys.argv[1])$(either '.resolve()' '').write_text("depth")
open("picture", "w")
END
echo 'need -o picture python3 render.py /dev/fd/3 3>depth' >shot.sh
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job"
[ "$(cat depth)" = depth ]
vp resume "$job"
try shot 15 vp wait "$job"
output=$(cat depth) seen+=", and left '$output'"
expect 0 depth
