# A job closes its stdout and stderr, which are one pipe, and waits for what its reader makes of that output. The reader gets its end of file, as on Linux, which is the control.
cluster 2
printf '#!/bin/bash\nseq 3\nexec >&- 2>&-\nuntil [ -s total ]; do sleep 0.1; done\n' | install /dev/stdin shot
try job 15 bash -c "$(either 'vp run' '') ./shot 2>&1 | wc -l >total; cat total"
expect 0 3
