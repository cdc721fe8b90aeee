# A program gives O_APPEND to an output that it shares with bash, as make does. That is a log on the file server, which a frame on another
# machine has open for appending. Each then writes a line, and both are there, or else
# the program is refused, and the job fails and says why. Control: they run on one machine.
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
if ! control && [ "$status" = 1 ] && grep -q 'could not begin to append to .*files/log' shot.err; then wanted=two; else expect 0 ""; wanted="one two"; fi
[ "$(xargs <server/log)" = "$wanted" ] || fail "the log has: $(xargs <server/log)"
