# A program inherits a log on the file server that its script has locked with flock. It takes an open file's record lock through it,
# and appends a line. A script on another machine then appends one without a lock. Both are there. Control: they run on one machine.
machines 3
file_server 1 2 3
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, struct
fcntl.fcntl(9, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
os.write(9, b"one\n")
END
chmod +x frame
cat >shot <<'END'
(migrate 2; exec 5>>files/log; : >opened; until [ -e written ]; do sleep 0.02; done; echo two >&5) &
until [ -e opened ]; do sleep 0.02; done
migrate "$1"
exec 9>>files/log
flock 9
./frame
: >written
wait
END
try shot 30 on 1 vp run --place here shot "$(either 3 2)"
expect 0 ""
[ "$(xargs <server/log)" = "one two" ] || fail "the log has: $(xargs <server/log)"
