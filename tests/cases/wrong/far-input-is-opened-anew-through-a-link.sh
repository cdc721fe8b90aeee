# A frame wants its scene by a name with the right ending, so the script links that to /dev/stdin. The frame looks at the first line,
# and then opens the name again to read it all, as it may on Linux when stdin is a file. Control: the frame runs on the script's node.
machines 2
seq 3 >list
cat >shot <<'END'
ln -s /dev/stdin scene.txt
{ (migrate "$1"; exec sh -c 'head -n 1 scene.txt >/dev/null; cat scene.txt'); :; } <list
END
try shot 30 on 1 vp run --place here shot "$(either 2 1)"
expect 0 "1 2 3"
