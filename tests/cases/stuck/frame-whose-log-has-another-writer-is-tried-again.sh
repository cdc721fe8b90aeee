# A frame whose stdout and stderr are two opens of one log (>log 2>>log) is lost with its node, and is tried again. Control: no node fails.
cat >frame <<'END'
#!/bin/bash
echo a; echo b >&2
[ $VP_ATTEMPT != 1 ] || { echo $$ >attempt; until [ -e go ]; do sleep 0.1; done; }
echo "rendered"
END
chmod +x frame
seq 3 >list
cat >shot <<'END'
need -t render --retry 1 ./frame >log 2>>log; exit
END
vp cluster up --nodes 7 --cores 2 --tag 3,5=render >/dev/null
vp drain 3 >/dev/null
start job env VP_NODE=1 vp run --place here vsh shot
await test -s attempt
vp undrain 3 >/dev/null
trigger vp cluster restart 5 >/dev/null
touch go
finish job 20
[ "$status" = 0 ] || fail "$seen"
