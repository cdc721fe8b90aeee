# After `exec 3<folder`, a program on another node can make a folder through that descriptor. Control: the program stays.
cluster 2
mkdir shot
try job 20 env VP_NODE=1 vp run -c "exec 3<shot; migrate $(either 2 1); mkdir /dev/fd/3/made && ls shot"
expect 0 made
