# A program that writes nothing to its pipe keeps sending signals, and its node falls silent. No bytes were lost, so the reader on another node
# gets an end of file, and is not killed. Control: the program has come to rest.
cluster 6
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >shot.sh <<END
( migrate $1
  bash -c 'echo first; until [ -e rest ]; do kill -s URG \$0; done; exec /bin/sleep 100' \$\$ | {
	read -r line; migrate $2; : >ready; ( read -r line; echo end ); echo \$?; } ) &
wait
END
start shot env VP_NODE="$3" vp run --place here shot.sh
await test -e ready
if control; then touch rest; fi
sleep 2
vp cluster pause "$1"
finish shot 40
expect 0 "end 0"
