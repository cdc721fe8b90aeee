# A frame takes a line of a list that it shares with its script, which then takes the next. The frame's node dies.
# Whether or not the frame is tried again, nobody gets the script's line a second time.
cat >frame <<'EOF'
#!/bin/bash
read -r -u 3 line
[ "$VP_ATTEMPT" != 1 ] || { : >begun; until [ -e go ]; do sleep 0.1; done; }
EOF
chmod +x frame
seq 4 >list
cat >shot.sh <<'EOF'
exec 3<list
need -t render -m 10M --retry 1 ./frame & frame=$!
until [ -e begun ]; do sleep 0.1; done
read -r line <&3 && echo "$line"
: >read
wait $frame
cat <&3
EOF
vp cluster up --nodes 6 --cores 4 --tag 5,6=render >/dev/null
vp drain 6 >/dev/null
start job env VP_NODE=1 vp run --place here shot.sh
await test -e read
vp undrain 6 >/dev/null
trigger vp cluster kill 5 >/dev/null
touch go
finish job 40
expect_or_failure "2 3 4" 'its streams cannot be put back'
[ "$output" = "2 3 4" ] || fail "$seen"
