# A script on another machine locks a file that it opened before it went there,
# and that keeps out a program that opens the file anew. Control: all are on one machine.
machines 2
file_server 1 2
: >server/lock
try shot 30 on 1 vp run --place here -c "exec 9<>files/lock; (migrate $(either 2 1); flock 9 && { flock -n files/lock echo both || echo one; }); :"
expect 0 one
