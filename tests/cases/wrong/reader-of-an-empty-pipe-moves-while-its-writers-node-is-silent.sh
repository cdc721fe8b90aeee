# A reader has had all that a real program wrote to its pipe, which has long been idle. The program's node falls silent, and the reader
# moves before the verdict. No bytes were lost, so it gets an end of file, and is not killed. Control: it does not move.
cluster 7
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >shot.sh <<END
( migrate $1
  bash -c 'echo first; exec /bin/sleep 100' | {
	read -r line; migrate $2; sleep 2; : >ready; until [ -e move ]; do sleep 0.05; done
	( sleep 0.1; migrate $(either "$3" "$2"); read -r line; echo end ); echo \$?; } ) &
wait
END
start shot env VP_NODE="$4" vp run --place here shot.sh
await test -e ready
vp cluster pause "$1"
touch move
finish shot 40
expect 0 "end 0"
