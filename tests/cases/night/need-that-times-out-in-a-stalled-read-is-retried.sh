# A need has a list on the file server to itself. The server stalls while the need reads it, and the need times out.
# Once the server is back, the need is tried again from the first line. Control: the server does not stall.
machines 3
caching='' locking='' file_server 1
seq 1000000 >server/list
cat >worker <<'END'
read -r line
: >begun
[ "$VP_ATTEMPT" = 1 ] || { echo "$line"; exit; }
until [ -e go ]; do sleep 0.1; done
while read -r line; do :; done
sleep 100
END
start job on 1 vp run --place here -c 'exec <files/list; need --retry 1 --timeout 4 --on timeout vsh worker'
await test -e begun
trigger kill -s STOP -- "-${pid_of[view1]}"
touch go
sleep 7
kill -s CONT -- "-${pid_of[view1]}"
finish job 20
expect 0 1
