# A job closes its stdout, and then waits for the answer of the reader, which needs the end of that output. Control: dash.
cluster 2
echo 'echo b; echo a; exec >&-; until [ -s sorted ]; do sleep 0.1; done' >script
try shot 10 bash -c "$(either 'vp run' dash) script | sort >sorted; cat sorted"
expect 0 "a b"
