# As ffmpeg-in-a-loop-over-a-list-makes-its-movies, but Python looks for the key. Control: its stdin is /dev/null.
cluster 1
seq 2 >clips
printf '%s\n' 'import os, select' 'if select.select([0], [], [], 0)[0]: os.read(0, 1)' 'print("encoded")' >encode.py
try shot 20 vp run -c "while read -r clip; do need -o \$clip python3 encode.py $(either '' '</dev/null'); done <clips"
expect 0 'encoded encoded'
