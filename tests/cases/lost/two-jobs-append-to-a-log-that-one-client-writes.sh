# One job's client writes a log itself, and two jobs take turns to append to it by its name. All lines are there, or the job fails.
# Control: that client reaches the log as the farm does.
machines 3
file_server 1 2 3
echo 'migrate 3; exec 3>>files/log; : >ready; for i in 1 2 3; do until [ -e turn$i ]; do sleep 0.05; done; echo "other $i" >&3; : >back$i; done' >other
echo 'migrate 2; for i in 1 2 3; do echo "own $i" >>files/log; : >turn$i; until [ -e back$i ]; do sleep 0.05; done; done' >shot
start other on 1 vp run --place here other
await test -e ready
try shot 30 on 1 sh -c "vp run --place here shot >>$(either server files)/log"
output=$(grep -acxE '(own|other) [1-3]' server/log) || true
seen+=", and the log gave: $output"
expect 0 6
