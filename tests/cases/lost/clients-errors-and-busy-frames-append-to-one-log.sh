# `vp run shot 2>>log`, with the log on the file server. One frame complains while two on other machines append to the log by its name,
# a shell and a real program. All lines are there. Control: the shot itself opens the log.
machines 3
file_server 1 2 3
cat >shot <<'END'
for_all='i=0; while [ $((i += 1)) -le 100 ]; do'
(migrate 2; eval "$for_all echo noted >>files/log; echo printed >&2; done") &
(migrate 3; exec dash -c "$for_all echo told >>files/log; echo complained >&2; done") &
wait
END
try shot 60 on 1 sh -c "$(either 'vp run shot 2>>files/log' "vp run -c 'vsh shot 2>>files/log'")"
expect 0 ""
whole=$(grep -acxE 'noted|printed|told|complained' server/log)
[ "$whole" = 400 ] || fail "status 0, and the log has $whole lines of 400"
