# `vp run grep -r ERROR . >summary` passes over the summary, as grep does on one machine.
cluster 2
mkdir logs
seq -f 'ERROR in tile %g' 50000 >logs/frame.log
try job 30 sh -c "cd logs; ulimit -f 20000; $(either 'vp run' '') grep ERROR frame.log summary.log >summary.log"
lines=$(wc -l <logs/summary.log)
[ "$lines" = 50000 ] || fail "the summary of 50000 lines has $lines"
