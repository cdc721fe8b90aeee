# `exec 3<folder` is a folder for a program on another node too. Control: the program stays.
cluster 2
mkdir shot
echo pixels >shot/picture
try job 20 env VP_NODE=1 vp run -c "exec 3<shot; migrate $(either 2 1); cat /dev/fd/3/picture"
expect 0 pixels
