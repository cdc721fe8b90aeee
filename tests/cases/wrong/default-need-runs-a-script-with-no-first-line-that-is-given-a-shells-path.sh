# A script with no #! is run under its default need though its argument is /bin/sh, by which the C library runs it.
# Control: the argument is another path.
echo 'echo "got $1"' >frame
chmod +x frame
path=/bin/sh
control && path=/bin/cat
cluster 2
try job 40 vp run --need 'frame: -c 1' sh -c "echo $path | xargs ./frame"
expect 0 "got $path"
