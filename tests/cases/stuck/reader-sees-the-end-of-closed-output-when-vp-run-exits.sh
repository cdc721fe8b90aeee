# A job closes its stdout and goes on. Its reader has all the lines while the job still runs, and the end of them once `vp run` has exited.
# Control: dash.
cluster 2
echo 'echo b; echo a; exec >&-; until [ "$(wc -l <copy)" = 2 ]; do sleep 0.1; done' >script
touch copy
try shot 10 bash -c "$(either 'vp run' dash) script | tee copy | sort"
expect 0 "a b"
