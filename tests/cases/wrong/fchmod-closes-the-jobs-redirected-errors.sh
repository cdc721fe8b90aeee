# With `vp run keygen 2>log`, the program makes that log private with fchmod. The mode changes. Control: plain Linux.
cluster 1
try job 20 sh -c "$(either 'vp run' '') python3 -c 'import os; os.fchmod(2, 0o600)' 2>log && stat -c %a log"
expect 0 600
