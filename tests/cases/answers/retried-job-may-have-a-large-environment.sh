# A studio's packages make an environment of 1.5 MB, most of what Linux allows. A shot can still be detached with --retry, and its
# second attempt has all of it. Control: without --retry, and nothing fails.
cluster 4
for package in {1..150}; do settings+=("PACKAGE_$package=$(seq -s: -f "/studio/packages/tool$package/1.%g/plugins" 270)"); done
try submit 20 env "${settings[@]}" vp run --detach $(either '--retry 1' '') -c '[ "$VP_ATTEMPT" != 1 ] || { whereami >node; sleep 100; }
	env | grep ^PACKAGE_ | sort >seen'
[ "$status" = 0 ] || fail "$seen"
if ! control; then
	await test -s node
	vp cluster restart "$(<node)" >/dev/null
fi
try job 20 vp wait "$output"
expect 0 ''
printf '%s\n' "${settings[@]}" | sort | cmp - seen || fail "the job's environment differs"
