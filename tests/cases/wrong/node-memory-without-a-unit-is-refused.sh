# An operator writes a node's memory as "120", meaning gigabytes. As with `need -m 120` and `vp limit --memory 120`, that is refused.
# It does not make a node of 120 bytes, which takes frames and kills them. Control: "120G".
try up 30 vp cluster up --nodes 1 --cores 4 --memory "$(either 120 120G)"
if control || [ "$status" = 0 ]; then
	try shot 20 vp run -c 'need sh -c "sleep 4 && echo rendered"'
	expect 0 rendered
fi
