# A list is opened on one node, where a real program reads a line and prints it. That node dies at once. A loop on another node goes on
# with the next line.
seq 4 >list
cat >shot.sh <<'EOF'
migrate 4; exec 3<list
dash -c ': >begun; until [ -e take ]; do sleep 0.05; done; read -r frame <&3; echo $frame; sleep 60' &
until [ -e begun ]; do sleep 0.1; done
migrate 1
read -r frame <&3; echo $frame
: >take
until [ -e go ]; do sleep 0.1; done
while read -r frame <&3; do echo $frame; done
kill 0
EOF
cluster 6
daemon=$(vp cluster status --json | jq '.[] | select(.node == 4).pid')
start job bash -c "VP_NODE=1 vp run --place here shot.sh | while read -r line; do [ \$line != 2 ] || $(either "kill -9 $daemon" :); echo \$line; done"
await said job 2
touch go
finish job 30
expect 0 "1 2 3 4"
