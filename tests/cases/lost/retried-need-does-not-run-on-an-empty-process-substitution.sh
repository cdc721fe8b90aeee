# A frame under `need --retry` reads a list that it is given as <(...), and is then lost with its node.
# The next attempt gets the same list, or the job fails. Control: no node fails.
cat >frame <<'END'
#!/bin/bash
scenes=$(cat "$1")
[ $VP_ATTEMPT != 1 ] || { : >begun; until [ -e go ]; do sleep 0.1; done; }
echo "rendered $scenes" >result
END
chmod +x frame
echo one two >list
cat >shot <<'END'
need -t render --retry 1 ./frame <(sort list)
exit
END
vp cluster up --nodes 7 --cores 2 --tag 5=render >/dev/null
start job env VP_NODE=1 vp run --place here bash shot
await test -e begun
trigger vp cluster restart 5 >/dev/null
touch go
finish job 20
[[ $status != 0 && $status != none ]] && ! control || [ "$(cat result)" = 'rendered one two' ] || fail "the result is '$(cat result)'; $seen"
