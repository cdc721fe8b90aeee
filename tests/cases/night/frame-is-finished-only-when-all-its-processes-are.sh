# Launchers return while their renderers have half a picture. One renderer then fails, and two are killed, of which one has left its
# session. `vp resume` renders those again, and skips a frame whose helper merely outlived it. Control: the renderers end well.
vp cluster up --nodes 2 --cores 8 >/dev/null
install /dev/stdin render <<'END'
#!/bin/bash
echo half >"$1"
echo $$ >"pid.$1"
until [ -e go ]; do sleep 0.1; done
[ "$1$CONTROL" != fails ]
END
install /dev/stdin launch <<'END'
#!/bin/bash
echo "$1" >>runs
rm -f "pid.$1"
$2 ./render "$1" &
until [ -s "pid.$1" ]; do sleep 0.1; done
END
job=$(vp run --detach --retry 0 -c 'for f in fails killed lasts; do need -o $f ./launch $f; done; need -o stray ./launch stray setsid; : >launched')
await test -e launched
trigger vp kill "$(cat pid.killed)" "$(cat pid.stray)"
touch go
vp wait "$job"
: >runs
vp wait "$(vp resume "$job")"
[ "$(xargs <runs)" = "$(either 'fails killed stray' '')" ] || fail "rendered again: '$(xargs <runs)'"
