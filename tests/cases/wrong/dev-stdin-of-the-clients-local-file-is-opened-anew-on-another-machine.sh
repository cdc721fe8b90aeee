# `vp run shot </tmp/list`: on another machine, one program looks at /dev/stdin, and a second opens it again and reads it all, as on Linux.
# Control: they run on the client's machine.
machines 2
echo "migrate $(either 2 1); exec sh -c 'head -n 1 /dev/stdin >/dev/null; cat /dev/stdin'" >shot
try job 20 on 1 sh -c 'seq 3 >/tmp/list; vp run --place here shot </tmp/list'
expect 0 "1 2 3"
