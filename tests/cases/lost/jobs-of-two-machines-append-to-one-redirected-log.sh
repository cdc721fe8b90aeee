# `vp run shot >>log` on two machines at once, with the log on the file server, and then a line from each machine's own shell.
# All lines are there. Control: both are typed on one machine.
machines 3
file_server 1 2 3
cat >shot <<'EOF'
: >began-$1
until [ -e began-a ] && [ -e began-b ]; do sleep 0.02; done
for i in $(seq 20); do echo "$1 $i"; sleep 0.01; done
[ $1 = a ] || { until [ -e over ]; do sleep 0.02; done; }
EOF
start other on "$(either 2 1)" sh -c '{ vp run shot b; echo "b after"; } >>files/log'
try own 25 on 1 sh -c '{ vp run shot a; } >>files/log; : >over'
expect 0 ""
finish other 20
expect 0 ""
[ "$(grep -acxE '[ab] ([0-9]+|after)' server/log)" = 41 ] || fail "both gave 0, and the log has $(wc -l <server/log) lines of 41"
