# A job is killed, and resumed, twice. A frame that was cut short gets VP_RESUME=1, and so does one that has failed once. One that has
# failed twice does not, nor one whose finished output has been damaged. One whose input has changed begins afresh, and then resumes
# the new scene's work. Control: the input stays as it is.
plan='--cores 2' machines 3
cat >frame <<'END'
#!/bin/sh
found=$(ls -A "$VP_CHECKPOINT" | wc -l)
echo part | tee $1.out >"$VP_CHECKPOINT/work"
[ "$found" = "$VP_RESUME" ] && echo $1:$VP_RESUME >>begun || echo "$1:$VP_RESUME-but-$found-files" >>begun
case $1 in failed) exit 1 ;; finished) exit 0 ;; esac
exec sleep 600
END
chmod +x frame
touch cut.in edited.in failed.in finished.in
shot='for f in cut edited failed finished; do { need --retry 0 -i $f.in -o $f.out ./frame $f; echo >>ended; } & done; wait'
attempt() {
	await eval '[ "$(cat begun ended 2>/dev/null | wc -l)" = 6 ]'
	on 1 vp kill --job "$job"
	on 1 vp wait "$job" || true
	[ "$(sort begun | xargs)" = "$1" ] || fail "$(sort begun | xargs), and not $1"
	rm begun ended
	echo bad >finished.out
}
job=$(on 1 vp run --detach --retry 0 -c "$shot")
attempt 'cut:0 edited:0 failed:0 finished:0'
trigger touch edited.in
for wanted in "edited:$(either 0 1) failed:1" 'edited:1 failed:0'; do
	job=$(on 1 vp resume "$job")
	attempt "cut:1 $wanted finished:0"
done
