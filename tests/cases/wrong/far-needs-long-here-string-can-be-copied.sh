# Bash puts a long here-string in a removed file. `cp /dev/stdin` copies it under a need on another node too.
vp cluster up --nodes 2 --tag 2=far >/dev/null
try copy 15 env VP_NODE=1 vp run bash -c "$(either 'need -t far' '') cp /dev/stdin scene <<<\"\$(seq 30000)\" && wc -l <scene"
expect 0 30000
