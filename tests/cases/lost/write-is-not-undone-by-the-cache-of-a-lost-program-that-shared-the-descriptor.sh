# On NFS, a real program writes through a descriptor that it shares, and its node falls silent until it is declared dead. A script on another machine
# then writes through that descriptor. If that succeeds, its bytes are still there once the node has returned. Control: the node is not paused.
machines 5
node=$(on 1 vp nodes --json | jq '[.[] | select(.role != "coordinator").node] | last')
caching='' file_server 1 "$node"
echo aaaabbbbcccc >server/data
cat >rewrite.py <<'END'
import os, time
ready = os.open("ready", os.O_RDONLY | os.O_CREAT)
mark = os.open("written", os.O_WRONLY | os.O_CREAT)
open("begun", "w")
while not os.read(ready, 1): time.sleep(0.05)
os.write(3, b"1111")
os.write(mark, b"x")
time.sleep(60)
END
cat >shot.sh <<'END'
migrate $1; exec 3<>files/data
python3 rewrite.py &
until [ -e begun ]; do sleep 0.1; done
migrate 1; : >moved
until [ -s written ]; do sleep 0.1; done
printf 2222 >&3 || exit
kill $! 2>/dev/null || :
END
start job on 1 vp run --place here shot.sh "$node"
await test -e moved
sleep 1
daemon=$(on "$node" vp cluster status --json | jq ".[] | select(.node == $node).pid")
trigger kill -STOP "$daemon"
echo >>ready
await test -s written
finish job 30
kill -CONT "$daemon"
await all_up 5
sleep 2
[[ $status = 0 && $(<server/data) = *2222* ]] || { ! control && [[ $status != @(0|none) ]]; } || fail "the file has $(<server/data); $seen"
