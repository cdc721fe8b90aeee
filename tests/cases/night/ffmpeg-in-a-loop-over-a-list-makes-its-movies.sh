# A bash shot reads its clips from a list, and gives each to ffmpeg under `need -o`. ffmpeg only looks at its stdin for a key. In 0.3.0
# this made every movie, and it still must. Control: ffmpeg has -nostdin.
cluster 2
seq 3 >clips
cat >shot <<'END'
#!/bin/bash
while read -r clip; do
	need -o "$clip.avi" ffmpeg "$@" -v error -y -f lavfi -i testsrc=d=1 "$clip.avi" &
done <clips
wait
END
chmod +x shot
try shot 40 vp run ./shot $(either '' -nostdin)
expect 0 ''
[[ -s 1.avi && -s 2.avi && -s 3.avi ]] || fail "the movies are empty: $seen"
