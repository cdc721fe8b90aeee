# A shot is started with `vp run --retry 1`, and its artist then takes it over from another terminal with `vp attach`.
# Node failure kills its first process, so it is run again. Control: nobody attaches.
cat >shot <<'END'
echo $VP_ATTEMPT >>attempts
[ $VP_ATTEMPT != 1 ] || { migrate 5; sleep 1000 & : >begun; wait; }
END
cluster 6
export VP_NODE=1
start first vp run --retry 1 --place random shot
await test -e begun
job=$(vp jobs --json | jq '.[0].job')
if ! control; then
	start second vp attach "$job"
	finish first 10
fi
vp ps --pid "$job" --json | jq -e '.[0].node == 5' >/dev/null
vp cluster kill 5 >/dev/null
within 20 grep -q 2 attempts || fail "the job was not run again: $(cat first.err second.err | paste -sd' ')"
