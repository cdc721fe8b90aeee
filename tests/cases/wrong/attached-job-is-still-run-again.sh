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
finish "$(either second first)" 10
expect 0 ''

# But what the first client gave it as input cannot be given again.
if ! control; then
	start third sh -c 'echo list | vp run --retry 1 -c "read -r line; echo \$VP_ATTEMPT >>readers; migrate 6; : >has-read; sleep 1000"'
	await test -e has-read
	start fourth vp attach "$(vp jobs --json | jq 'map(select(.state == "running"))[0].job')"
	finish third 10
	vp cluster kill 6 >/dev/null
	finish fourth 20
	[ "$status $(cat readers)" = '137 1' ] && grep -q 'read input' fourth.err || fail "attempts $(paste -sd' ' readers), and $seen"
fi
