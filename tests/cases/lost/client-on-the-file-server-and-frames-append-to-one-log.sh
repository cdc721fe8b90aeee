# `vp run shot >>log` is typed on the file server itself, where the log is on a local disk. A frame takes turns between its stdout and the
# log's name on the farm. All lines are there. Control: the client reaches the log as the farm does.
machines 3
file_server 1 2 3
echo 'migrate 2; exec 3>>files/log; for i in 1 2 3 4 5; do echo "noted $i" >&3; echo "printed $i"; done' >shot
try shot 30 on 1 sh -c "vp run --place here shot >>$(either server files)/log"
output=$(grep -acxE '(noted|printed) [1-5]' server/log) || true
seen+=", and the log gave: $output"
expect 0 10
