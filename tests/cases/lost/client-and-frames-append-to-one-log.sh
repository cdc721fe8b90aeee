# `vp run shot >>log`, with the log on the file server. A frame on another machine prints a line, and appends others to the log by its name.
# All of them are there. Control: the shot itself opens the log, as in `vp run -c 'vsh shot >>log'`.
machines 3
file_server 1 2 3
cat >shot <<'END'
(migrate 2; for i in 1 2 3 4 5; do echo "noted $i" >>files/log; echo "printed $i"; done) &
wait
END
try shot 30 on 1 sh -c "$(either 'vp run shot >>files/log' "vp run -c 'vsh shot >>files/log'")"
expect 0 ""
[ "$(grep -cE '^(noted|printed) [1-5]$' server/log)" = 10 ] || fail "status 0, and the log has: $(xargs -d '\n' <server/log)"
