# `--need` covers every execution of a program, so also that of a script with no #! by bash, with 30,000 arguments.
# There is one licence, so no two frames overlap. Control: the script has such a line.
control && echo '#!/bin/sh' >frame
echo 'mkdir busy 2>/dev/null && echo alone || echo overlap; sleep 1; rm -rf busy' >>frame
chmod +x frame
cluster 2
vp count licence 1 >/dev/null
try job 40 vp run --need 'frame: -r licence' bash -c 'for n in 1 2 3; do ./frame {1..30000} & done; wait'
expect 0 "alone alone alone"
