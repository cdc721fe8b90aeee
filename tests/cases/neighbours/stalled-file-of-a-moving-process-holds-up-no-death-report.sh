# A script has a file open on a file server that has stalled, and sends children to other nodes. A node dies meanwhile.
# Another job still hears of its child's death, and ends.
cluster 6
nfs
echo scene >nfs/scene
cat >shot.sh <<'EOF'
migrate 4
exec 3>>nfs/scene
: >opened
until [ -e go ]; do sleep 0.1; done
/bin/echo more >&3 &
sleep 1
migrate 5
EOF
start shot env VP_NODE=1 vp run --place here shot.sh
start other env VP_NODE=2 vp run --place here -c '(migrate 6; : >begun; sleep 100) & wait $!; echo $?'
await test -e opened -a -e begun
stall
touch go
sleep 3
vp cluster kill 6 >/dev/null
finish other 15
unstall
expect 0 137
