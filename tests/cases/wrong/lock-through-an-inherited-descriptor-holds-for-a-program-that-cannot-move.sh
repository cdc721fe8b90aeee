# A program that holds a socket locks a file that its script opened on another machine,
# and that keeps out a program that opens the file anew. Control: all are on one machine.
machines 2
file_server 1 2
: >server/lock
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, socket
licence = socket.create_server(("", 0))
fcntl.flock(9, fcntl.LOCK_EX)
END
chmod +x frame
try shot 30 on 1 vp run --place here -c "exec 9>files/lock; (migrate $(either 2 1); ./frame && { flock -n files/lock echo both || echo one; }); :"
expect 0 one
