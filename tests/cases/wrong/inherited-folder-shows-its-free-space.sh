# Each frame asks for the size of the disk that holds its output folder, which it has inherited as a descriptor. It is not 0.
in_job 'True True True True' <<'END'
#!/bin/bash
exec 9<.
for n in 1 2 3 4; do python3 -c 'import os, time; time.sleep(1); print(os.fstatvfs(9).f_blocks > 0)' & done
wait
END
