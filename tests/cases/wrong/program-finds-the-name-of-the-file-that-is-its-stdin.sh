# A script names its picture after the scene that was redirected to it. Control: plain Linux.
cluster 1
: >scene
try job 10 sh -c "$(either 'vp run' '') readlink -f /dev/stdin <scene"
expect 0 /mnt/scene
