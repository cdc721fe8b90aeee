# A job is killed, and resumed. A frame that was cut short gets VP_RESUME=1. One that had failed, or whose finished output has been
# damaged, does not. Nor does one whose input has changed, even after it has been cut short once more with the new input, since the
# old checkpoint may still be there. Control: the input stays as it is.
plan='--cores 2' machines 3
cat >frame <<'END'
#!/bin/sh
echo $1:$VP_RESUME >>begun
echo part >$1.out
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
for _ in 1 2; do
	job=$(on 1 vp resume "$job")
	attempt "cut:1 edited:$(either 0 1) failed:0 finished:0"
done
