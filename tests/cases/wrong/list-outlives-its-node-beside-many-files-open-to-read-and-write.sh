# Programs on one node have 32 tiles open to read and write, and a list to read, and share each with a subshell on another node. The programs' node dies.
# The list is read to its end. Control: there is one tile.
seq 3 >list
cat >shot.sh <<'END'
migrate 4
for n in $(seq $1); do
	{ tail -f /dev/null & { migrate 1; : >held$n; until [ -e over ]; do sleep 0.2; done; } & } 4<>tile$n
	until [ -e held$n ]; do sleep 0.02; done
done
sleep 1
exec 3<list
python3 -c 'import time; open("begun", "w"); time.sleep(60)' &
until [ -e begun ]; do sleep 0.1; done
migrate 1
read -r frame <&3; echo $frame
until [ -e go ]; do sleep 0.1; done
: >over
while read -r frame <&3; do echo $frame; done
END
cluster 6
start job env VP_NODE=1 vp run --place here shot.sh "$(either 32 1)"
await said job 1
sleep 1
vp cluster kill 4
touch go
finish job 30
expect 0 "1 2 3"
