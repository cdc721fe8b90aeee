# With `vp run keygen >key`, the program makes its output private with fchmod. The mode changes. Control: plain Linux.
cluster 2
try job 20 sh -c "$(either 'vp run' '') python3 -c 'import os; os.fchmod(1, 0o600); print(\"secret\")' >key && stat -c %a key"
expect 0 600
