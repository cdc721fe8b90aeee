# The renderer skips a picture that exists. After a failure and a retry, and after a failure and `vp resume`, its pictures are whole, a chunk's
# too, and nothing else is left. Until then the half picture is kept under a hidden name. A file that two needs write, one that a run
# has only added to, and an input that is changed in place all stay where they are. In the control no run fails.
machines 3
mkdir out
echo old >diary
echo raw >plate
install /dev/stdin render <<'END'
#!/bin/sh
for frame; do
  [ ! -e "out/$frame" ] || continue
  echo half >"out/$frame"
  [ ! -e "bad.$frame" ] || { rm "bad.$frame"; exit 1; }
  echo rest >>"out/$frame"
done
END
cat >shot <<'END'
again='--retry 1 --on fail'
need $again -o out/retried ./render retried &
need $again -o out/a -o out/b ./render a b &
need $again -o diary -i plate -o plate -o out/c sh -c 'echo c >>diary; read -r old <plate && echo x >plate && ./render c' &
for frame in d e; do
  need $again -o both -o out/$frame sh -c ': >began.$0; until [ -e began.d -a -e began.e ]; do sleep 0.1; done; echo $0 >>both; ./render $0' $frame &
done
wait
need -o out/resumed ./render resumed
END
trigger touch bad.{retried,b,c,d,resumed}
on 1 vp run --detach --retry 1 --name shot shot >/dev/null
try first 30 on 1 vp wait shot
expect "$(either 1 0)" ''
[[ $(paste -sd' ' diary) = "old c$(either ' c' '')" && $(sort both | xargs) = "d $(either 'd ' '')e" ]] ||
	fail "the diary has '$(xargs <diary)', and the file of two needs '$(xargs <both)'"
[ "$(cat out/{retried,a,b,c,d,e} | xargs)" = "$(printf 'half rest %.0s' {1..6} | xargs)" ] || fail "a retry has left: $(grep -r . out | xargs)"
sed -i '/&$/d; /^for/d; /^done/d' shot
for attempt in fails succeeds; do
	[ $attempt = succeeds ] || trigger touch bad.resumed
	on 1 vp resume shot >/dev/null
	try resumed 30 on 1 vp wait shot
	[ $attempt = succeeds ] || control || grep -qx half out/.resumed.unfinished1 || fail "the half picture was not kept: $(ls -A out | paste -sd" ")"
done
expect 0 ''
[[ $(xargs <out/resumed) = 'half rest' && $(ls -A out | paste -sd" ") = 'a b c d e resumed retried' ]] || fail "the shot has left: $(grep -r . out | xargs)"
