# Two frames share the script's `>results`, and run on one node. One writes its line and ends well. The node then dies,
# and the other is tried again. The finished frame's line stays.
cat >slow <<'EOF'
#!/bin/bash
[ "$VP_ATTEMPT" != 1 ] || { : >begun; until [ -e go ]; do sleep 0.1; done; }
echo slow
EOF
chmod +x slow
cat >shot.sh <<'EOF'
exec >results
need -t render -m 10M --retry 1 ./slow & slow=$!
until [ -e begun ]; do sleep 0.1; done
need -t render -m 10M /bin/echo quick && : >finished
wait $slow
EOF
vp cluster up --nodes 6 --cores 4 --tag 5,6=render >/dev/null
vp drain 6 >/dev/null
start job env VP_NODE=1 vp run --place here shot.sh
await test -e finished
vp undrain 6 >/dev/null
trigger vp cluster kill 5 >/dev/null
touch go
finish job 40
[ "$status: $(paste -sd' ' results)" = "0: quick slow" ] || fail "$seen, and left '$(paste -sd' ' results)'"
