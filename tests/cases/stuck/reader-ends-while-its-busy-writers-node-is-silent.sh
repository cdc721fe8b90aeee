# A pipe's only reader ends just after the node of its busy writer has fallen silent. Its exit is collected once that node has its verdict.
# Control: its daemon is killed.
cluster 6
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
cat >shot.sh <<END
{ migrate $1; for line in \$(seq 3000); do echo \$line; done; : >written; sleep 100; } |
	{ until [ -e end ]; do sleep 0.05; done; }
echo \$?
END
start shot env VP_NODE="$2" vp run --place here shot.sh
await test -e written
vp cluster $(either pause kill) "$1"
touch end
finish shot 40
expect 0 0
