# Two shots note their frames in one new list, and each names that by -o. The first one's frame fails and is retried, and meanwhile the
# second has given 0. Both give 0, so the list has both. In the control no run fails.
cluster 2
install /dev/stdin render <<'END'
#!/bin/sh
: >"began.$1"
while [ -e "slow.$1" ]; do sleep 0.1; done
[ ! -e "bad.$1" ] || { rm "bad.$1"; exit 1; }
echo whole >"$1.exr"
echo "$1" >>delivered
END
touch slow.a
trigger touch bad.a
start first vp run need --retry 1 --on fail -o a.exr -o delivered ./render a
await test -e began.a
try second 30 vp run need --retry 1 --on fail -o b.exr -o delivered ./render b
expect 0 ''
rm slow.a
finish first 30
expect 0 ''
[ "$(xargs <delivered)" = 'b a' ] || fail "both shots gave 0, but the list has only '$(xargs <delivered)', with $(find . -name '.delivered*' | wc -l) hidden copies"
