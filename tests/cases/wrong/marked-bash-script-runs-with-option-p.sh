# A bash script with a byte-order mark runs, also if its options keep bash from reading BASH_ENV. The control has no mark.
cluster 1
trigger printf '\xef\xbb\xbf' >shot
printf '#!/bin/bash -ep\necho ran\n' >>shot
chmod +x shot
try job 20 vp run ./shot
expect 0 ran
