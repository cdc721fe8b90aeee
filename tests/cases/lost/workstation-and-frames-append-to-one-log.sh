# `vp run shot >>log` on a workstation, with the log on the file server. A frame has the log open too, and takes turns between that
# and its stdout. All lines are there. Control: the shot itself opens the log.
machines 3
machine 9
file_server 1 2 3 9
on 1 vp cluster ticket /mnt/ticket >/dev/null 2>&1
echo 'exec 3>>files/log; for i in 1 2 3 4 5; do echo "noted $i" >&3; echo "printed $i"; done' >shot
try shot 30 on 9 env VP_TICKET=/mnt/ticket sh -c "$(either 'vp run shot >>files/log' "vp run -c 'vsh shot >>files/log'")"
expect 0 ""
[ "$(grep -acE '^(noted|printed) [1-5]$' server/log)" = 10 ] || fail "status 0, and the log has: $(xargs -d '\n' <server/log)"
