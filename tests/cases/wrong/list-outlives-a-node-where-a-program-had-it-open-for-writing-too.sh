# A list is opened for reading and writing on one node, where a real program inherits it and never uses it. That node dies. A loop on another node
# goes on with the next line. Control: the node lives.
seq 3 >list
cat >shot.sh <<'END'
migrate 4; exec 3<>list
python3 -c 'import time; open("begun", "w"); time.sleep(60)' &
until [ -e begun ]; do sleep 0.1; done
migrate 1
read -r frame <&3; echo $frame
until [ -e go ]; do sleep 0.1; done
while read -r frame <&3; do echo $frame; done
kill $! 2>/dev/null || :
END
cluster 6
start job env VP_NODE=1 vp run --place here shot.sh
await said job 1
trigger vp cluster kill 4
touch go
finish job 30
expect 0 "1 2 3"
