# A program gives O_APPEND to an output that it shares with bash, as make does. That is a log on the file server, which a frame on another
# machine has open for appending. Each then writes a line, and both are there. Control: they run on one machine.
machines 3
file_server 1 2 3
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os
fcntl.fcntl(1, fcntl.F_SETFL, os.O_APPEND)
os.write(1, b"one\n")
END
chmod +x frame
cat >shot <<'END'
(migrate 2; exec 5>>files/log; : >opened; until [ -e written ]; do sleep 0.02; done; echo two >&5) &
until [ -e opened ]; do sleep 0.02; done
(migrate "$1"; exec bash -c 'exec >files/log; ./frame; :')
: >written
wait
END
try shot 30 on 1 vp run --place here shot "$(either 3 2)"
expect 0 ""
[ "$(xargs <server/log)" = "one two" ] || fail "the log has: $(xargs <server/log)"
