# A loop starts programs that could write to its pipe, and its node falls silent. Nobody can tell whether bytes were lost, so the reader
# on another node may be killed, for lost input. Control: the loop has come to rest, and the reader gets its end of file.
cluster 6
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >shot.sh <<END
( migrate $1
  bash -c 'echo first; until [ -e rest ]; do /bin/true; done; exec /bin/sleep 100' | {
	read -r line; migrate $2; : >ready; exec 3<&0; ( read -r line; echo end ) <&3 & wait \$!; echo \$? \$WAIT_REASON; } ) &
wait
END
start shot env VP_NODE="$3" vp run --place here shot.sh
await test -e ready
if control; then touch rest; fi
sleep 2
vp cluster pause "$1"
finish shot 40
if control || said shot end; then expect 0 "end 0 exited"; else expect 0 "137 killed for lost input"; fi
