# A frame starts a helper that is orphaned, and that writes a line to the script's `>results`. The node dies, and the frame
# is tried again. The line is there once.
cat >frame <<'EOF'
#!/bin/bash
( (sleep 0.3; echo helper; : >"helped$VP_ATTEMPT") & )
until [ -e "helped$VP_ATTEMPT" ]; do sleep 0.1; done
[ "$VP_ATTEMPT" != 1 ] || until [ -e go ]; do sleep 0.1; done
echo frame
EOF
chmod +x frame
printf 'exec >results\nneed -t render -m 10M --retry 1 ./frame & wait $!\n' >shot.sh
vp cluster up --nodes 6 --cores 4 --tag 5,6=render >/dev/null
vp drain 6 >/dev/null
start job env VP_NODE=1 vp run --place here shot.sh
await test -e helped1
vp undrain 6 >/dev/null
trigger vp cluster kill 5 >/dev/null
touch go
finish job 40
[ "$status: $(paste -sd' ' results)" = "0: helper frame" ] || fail "$seen, and left '$(paste -sd' ' results)'"
