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

# So it must with a list from a pipe, in vsh, and where the job's stdin is the list.
frame='need -o $clip.avi ffmpeg '$(either '' -nostdin)' -v error -y -f lavfi -i testsrc=d=1 $clip.avi'
loop="while read -r clip; do $frame || exit; done"
for way in 'vp run bash -c "cat clips | $0"' 'vp run -c "cat clips | $0"' 'vp run -c "$0 <clips"' 'vp run -c "$0" <clips' \
	'vp run bash -c "$0" <clips'; do
	rm ./*.avi
	try shot 40 sh -c "$way" "$loop"
	[[ $status = 0 && -s 1.avi && -s 2.avi && -s 3.avi ]] || fail "$way: $seen"
done
