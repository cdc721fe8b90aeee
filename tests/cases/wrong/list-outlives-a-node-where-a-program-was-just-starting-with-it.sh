# A list is opened on one node, and a loop on another is to read it. The first node dies just as a real program that inherits the list
# has started there, while the client has yet to take another process's output. The loop still gets every line.
# Control: the node dies a second later.
seq 3 >list
cp /bin/sleep sitter
cat >shot.sh <<'END'
migrate 4
exec 3<list
until [ -e go ]; do echo busy >&2; sleep 0.1; done &
{ until [ -e stopped ]; do sleep 0.1; done; exec ./sitter 60; } &
migrate 1
: >moved
until [ -e go ]; do sleep 0.1; done
while read -r frame <&3; do echo $frame; done
kill $! 2>/dev/null || :
END
cluster 6
start job env VP_NODE=1 vp run --place here shot.sh
await test -e moved
daemon=$(pgrep -o -f 'vpd .*node-4.toml')
signal STOP job
sleep 0.5
touch stopped
for _ in {1..2000}; do ! pgrep -x sitter >/dev/null || break; done
sleep "$(either 0 1)"
kill -STOP "$daemon"
vp cluster kill 4
signal CONT job
touch go
finish job 30
[ "$output" = "1 2 3" ] || fail "$seen"
