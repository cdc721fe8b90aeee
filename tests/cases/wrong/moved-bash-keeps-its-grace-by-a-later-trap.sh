# A bash script that was started with `&` says `trap '' INT` after a move, and keeps its grace. Control: vsh.
cluster 2
export VP_NODE=1
cat >frame <<'END'
#!SHELL
echo "${VPID:-$$}" >pid
until [ -e go ]; do :; done
. ./library
echo trapped; sleep 3; echo saved
END
sed -i "s,SHELL,$(command -v "$(either bash vsh)")," frame
chmod +x frame
echo "trap '' INT" >library
start job vp run --place here --grace 20 -c './frame & wait'
await test -s pid
trigger vp migrate "$(cat pid)" 2
touch go
await said job trapped
signal INT job
finish job 30
said job saved || fail "$seen"
