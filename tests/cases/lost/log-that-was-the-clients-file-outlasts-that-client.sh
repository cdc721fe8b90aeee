# `vp run shot >>log` is typed on the file server, and the job has the log open by its name too. After `vp attach` has taken the job over,
# those appends still reach the log. Control: the first client stays.
machines 2
file_server 1 2
echo 'migrate 2; exec 3>>files/log; echo $$ >job; echo before >&3; until [ -e go ]; do sleep 0.05; done; echo after >&3' >shot
start first on 1 sh -c 'exec vp run --place here shot >>server/log'
await grep -qs before server/log
trigger start second on 1 vp attach "$(cat job)"
trigger await ended first
touch go
finish "$(either second first)" 30
output+=$(paste -sd' ' server/log)
expect 0 "before after"
