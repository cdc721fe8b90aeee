# A frame writes its depth pass to the file that its script opens with `3>depth`, and times out. Its next attempt goes on from
# there. After `vp resume` that file still has its text. Control: the frame does not time out.
cluster 2
cat >render <<'END'
if [ "$VP_RESUME" != 1 ]; then
	echo depth >&3
	echo half >"$VP_CHECKPOINT/work"
	until [ -e go ]; do sleep 0.1; done
fi
echo rest | cat "$VP_CHECKPOINT/work" - >picture
END
echo "need --retry 1 --on timeout $(either '--timeout 3' '') -o picture sh render 3>depth" >shot.sh
! control || touch go
job=$(vp run --detach --retry 0 shot.sh)
vp wait "$job"
[ "$(cat depth)" = depth ]
vp resume "$job"
try shot 15 vp wait "$job"
output=$(cat depth) seen+=", and left '$output'"
expect 0 depth
