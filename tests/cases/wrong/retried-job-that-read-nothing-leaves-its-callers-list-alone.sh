# In bash, a command with `&` inherits its loop's list as stdin. If that is `vp run --retry`, and its job reads nothing, then
# running it again must not send the loop back in its list. Control: no node fails.
vp cluster up --nodes 5 >/dev/null
cat >shot <<'END'
[ "$1 $VP_ATTEMPT" != "a 1" ] || migrate 5
echo >>"begun-$1"
until [ -e go ]; do sleep 0.1; done
END
cat >submit <<'END'
while read -r name; do
	echo "$name"
	vp run --retry 1 ./shot "$name" &
	until [ -e "begun-$name" ]; do sleep 0.1; done
	[ "$name" != c ] || wait
done <shots
wait
END
printf '%s\n' a b c d >shots
start loop env VP_NODE=1 bash submit
await test -e begun-c
trigger vp cluster kill 5
trigger await eval '[ "$(wc -l <begun-a)" = 2 ]'
touch go
finish loop 20
expect 0 'a b c d'
