# `vp run shot >log`, with the log on the file server. A program gives O_APPEND to its stdout, as make does, and a frame on another machine
# takes turns between that and the log's name. All lines are there. Control: the frame is on the client's machine.
machines 3
file_server 1 2 3
cat >shot <<'EOF'
python3 -c 'import fcntl, os; fcntl.fcntl(1, fcntl.F_SETFL, os.O_APPEND)'
migrate "$1"
exec 3>>files/log
for i in 1 2 3 4 5; do echo "noted $i" >&3; echo "printed $i"; done
EOF
try shot 30 on 1 sh -c "vp run --place here shot $(either 2 1) >files/log"
output=$(grep -acxE '(noted|printed) [1-5]' server/log) || true
seen+=", and the log gave: $output"
expect 0 10
