# A loop starts programs that write nothing to its pipe. Meanwhile one line passes to the reader on another node. Two seconds later the loop's node
# falls silent. No bytes were lost, so the reader gets an end of file, and is not killed. Control: the loop has come to rest.
cluster 6
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >shot.sh <<END
( migrate $1
  bash -c 'echo first; until [ -e far ]; do /bin/true; done; echo second; until [ -e rest ]; do /bin/true; done; exec /bin/sleep 100' | {
	read -r line; migrate $2; : >far; read -r line; : >ready; ( read -r line; echo end ); echo \$?; } ) &
wait
END
start shot env VP_NODE="$3" vp run --place here shot.sh
await test -e ready
if control; then touch rest; fi
sleep 2
vp cluster pause "$1"
finish shot 40
expect 0 "end 0"
