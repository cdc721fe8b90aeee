# Under -o a frame that looks for a key press, as ffmpeg does, finds none, and the loop around it keeps its list. One that waits for
# input and reads it fails, though its wrapper passes over that. Control: stdin is /dev/null.
cluster 2
printf '1\n2\n' >list
cat >encode <<'END'
import os, select, sys
for _ in range(200):
    if select.select([0], [], [], int(sys.argv[2]))[0]: os.read(0, 1)
open(sys.argv[1], "w").write("movie\n")
END
shot="while read -r f; do need -o \$f bash -c 'python3 encode \$0 \$1; true' \$f \$1 $(either '' '</dev/null') || exit; done <list; cat 1 2"
try looks 20 vp run -c "$shot" vsh 0
expect 0 'movie movie'
rm 1 2
try waits 20 vp run -c "$shot" vsh 100
expect "$(either 1 0)" "$(either '' 'movie movie')"
