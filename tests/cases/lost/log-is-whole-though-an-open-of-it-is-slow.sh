# A subshell opens a log on the file server, which is slow to answer. Meanwhile another on a second machine appends a line
# and is done. Both lines are there.
machines 3
options=staged file_server 1 2 3
on 3 sh -c "echo 'touch /mnt/opened; until [ -e /mnt/written ]; do sleep 0.05; done; sleep $(either 1.5 0)' >/tmp/at-flush"
cat >shot <<'END'
(migrate 3; echo two >>files/log) &
(migrate 2; until [ -e opened ]; do sleep 0.05; done; echo one >>files/log; : >written) &
wait
END
try shot 30 on 1 vp run --place here shot
expect 0 ""
[ "$(xargs <server/log)" = "one two" ] || fail "the log has: $(xargs <server/log)"
