# A program inherits a log that its script has locked with flock, and that a script on another machine has open. The log is
# write-protected meanwhile. The program takes a record lock and appends, and its write returns. Control: the log stays writable.
machines 3
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os
fcntl.lockf(9, fcntl.LOCK_EX)
os.write(9, b"line\n")
END
chmod +x frame
mkdir -m 777 logs
cat >shot <<'END'
(migrate 2; exec 5>>logs/log; : >logs/opened; until [ -e logs/over ]; do sleep 0.05; done) &
until [ -e logs/opened ]; do sleep 0.05; done
migrate 3; exec 9>>logs/log; flock 9
chmod $1 logs/log; ./frame; : >logs/over; wait
END
try shot 15 on 1 victim vp run --place here shot "$(either 444 644)"
[ "$status" != none ] || fail "$seen"
[ "$status" != 0 ] || [ "$(cat logs/log)" = line ] || fail "the log has '$(cat logs/log)'"
