# Each frame is a bash script that appends lines to one log on the file server. Every line is there.
# Time limit: 200 s
machines 4
file_server 1 2 3 4
printf '#!/bin/bash\nsleep 0.5\nfor n in {1..100}; do echo frame $1 $n >>files/log; sleep 0.01; done\n' >frame
chmod +x frame
follow shot 20 'wc -l server/log' on 1 $(either "vp run" sh) -c 'for n in 1 2 3 4 5 6 7 8; do ./frame $n & done; wait'
lines=$(sort -u server/log | grep -cE '^frame . [0-9]+$' || true)
[[ $status != 0 || $lines = 800 ]] || fail "the log has $lines lines of 800; $seen"
expect 0 ""
