# A script locks a log that a script on another machine has open. It appends a line, renames the log, appends another, removes it
# and appends a third. Nothing fails. Control: they run on one machine.
machines 3
cat >shot <<'END'
(migrate 2; exec 5>>log; : >opened; until [ -e over ]; do sleep 0.02; done) &
until [ -e opened ]; do sleep 0.02; done
migrate "$1"
exec 9>>log
flock 9
echo one >&9 && mv log older && echo two >&9 && cat older && rm older && echo three >&9 && stat -Lc %s /dev/fd/9
: >over
END
try shot 60 on 1 vp run --place here shot "$(either 3 2)"
expect 0 "one two 14"
