# A frame under `need --retry` writes the start of its output, is moved, and is lost with its new node.
# The file has nothing but that attempt's output, so it is cut back, or the job fails. Control: no node fails.
cat >frame <<'END'
#!/bin/bash
echo header; scenes=all
[ $VP_ATTEMPT != 1 ] || { echo $$ >attempt; until [ -e go ]; do sleep 0.1; done; }
echo "rendered $scenes"
END
chmod +x frame
echo one two >list
vp cluster up --nodes 7 --cores 2 --tag 3,5=render >/dev/null
vp drain 5 >/dev/null
start job env VP_NODE=1 vp run --place here -c 'need -t render --retry 1 ./frame >result; exit'
await test -s attempt
vp undrain 5 >/dev/null
await vp migrate "$(cat attempt)" 5
trigger vp cluster restart 5 >/dev/null
touch go
finish job 20
[[ $status != 0 && $status != none ]] && ! control || [ "$(paste -sd' ' result)" = 'header rendered all' ] ||
	fail "the result is '$(paste -sd' ' result)'; $seen"
