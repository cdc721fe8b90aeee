# A script that gathers files passes over the one that is its own output.
cat >gather.py <<'END'
import os
print("passed over" if os.path.samestat(os.fstat(1), os.stat("all")) else "gathered")
END
cluster 2
try job 20 sh -c "$(either 'vp run' '') python3 gather.py >all && cat all"
expect 0 "passed over"
