# A script holds a folder open, as for `flock 9`. A program on another node lists its own descriptors. Control: the program stays.
cluster 2
mkdir shot
try job 20 env VP_NODE=1 vp run -c "exec 9<shot; migrate $(either 2 1); ls -l /proc/self/fd >/dev/null && echo listed"
expect 0 listed
