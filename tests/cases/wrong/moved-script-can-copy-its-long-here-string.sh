# Bash puts a long here-string in a removed file. `cp /dev/stdin` copies it on another node, also if nothing keeps `cp` there.
cluster 2
echo "migrate $(either 2 1); cp /dev/stdin scene && wc -l <scene" >copy.sh
try copy 15 env VP_NODE=1 vp run --place here bash -c 'vsh copy.sh <<<"$(seq 30000)"'
expect 0 30000
