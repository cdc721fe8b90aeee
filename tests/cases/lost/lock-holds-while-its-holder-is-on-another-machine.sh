# A script locks a file, and goes to another machine with all of its job. The lock goes on
# keeping out a program that opens the file anew, and is free once the script has closed it. Control: the script stays.
machines 3
file_server 1 2 3
: >server/lock
cat >shot <<'END'
migrate 2; exec 9>files/lock; flock 9
migrate $1
sleep 2.5  # Idle claims are given up once a second.
flock -n files/lock echo both || echo one
exec 9>&-
flock -w 20 files/lock echo free
END
try shot 40 on 1 vp run --place here shot "$(either 3 2)"
expect 0 "one free"
