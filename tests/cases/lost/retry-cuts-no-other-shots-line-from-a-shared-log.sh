# Two shots run as `vp run --retry 1 shot >>all`. Each loses its node once, and both give 0. The file has every line of the
# attempts that succeeded, though it may have those of the lost ones too. Control: the second shot's node lives.
cluster 7
export VP_NODE=1
cat >a <<'END'
if [ $VP_ATTEMPT = 2 ]; then : >a-again; until [ -e a-go ]; do sleep 0.05; done; fi
echo picture-A
[ $VP_ATTEMPT = 2 ] || { migrate 5; : >a-waits; sleep 100; }
END
cat >b <<'END'
migrate $((8 - VP_ATTEMPT))
: >b-begun
until [ -e b-go1 ]; do sleep 0.05; done
echo picture-B
until [ -e b-go2 ]; do sleep 0.05; done
echo sound-B
until [ -e b-go3 ] || [ $VP_ATTEMPT = 2 ]; do sleep 0.05; done
END
start A sh -c 'exec vp run --retry 1 a >>all'
await test -e a-waits
await grep -q picture-A all
start B sh -c 'exec vp run --retry 1 b >>all'
await test -e b-begun
vp cluster kill 5 >/dev/null
await test -e a-again
touch b-go1
await grep -q picture-B all
touch a-go
finish A 20
expect 0 ""
touch b-go2
await grep -q sound-B all
if control; then touch b-go3; else vp cluster kill 7 >/dev/null; fi
finish B 25
expect 0 ""
grep -q picture-A all || fail "both shots gave 0, but the first one's line is gone: $(paste -sd' ' all)"
