# A reader has had all that was written to its pipe, which has long been idle. While the cluster waits for a silent node, the reader moves,
# and the node that it left dies at once. No bytes were lost, so it is not killed, and gets the next line. Control: that node dies a second later.
cluster 8
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
left=$1 silent=$2 crashed=$3 reached=$4 writer=$5
daemon() { vp cluster status --json | jq ".[] | select(.node == $1).pid"; }
victim=$(daemon "$left") other=$(daemon "$crashed")
cat >shot.sh <<END
{ echo first; until [ -e go ]; do sleep 0.05; done; echo second; } |
	{ migrate $left; read -r line; sleep 1; : >ready; until [ -e move ]; do sleep 0.05; done; migrate $reached; : >moved; read -r line; echo "\$line"; }
END
start shot env VP_NODE="$writer" vp run --place here shot.sh
await test -e ready
vp cluster pause "$silent"
kill -KILL "$other"
sleep 0.7
touch move
until [ -e moved ] || ended shot; do :; done
if control; then sleep 1; fi
kill -KILL "$victim"
sleep 0.5
vp cluster resume "$silent"
sleep 2
touch go
finish shot 30
expect 0 second
