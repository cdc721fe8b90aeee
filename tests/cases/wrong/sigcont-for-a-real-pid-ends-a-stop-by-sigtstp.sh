# An operator stops a program with SIGTSTP for its real PID. SIGCONT for that PID continues it. Control: `vp kill` sends the SIGCONT.
cp /bin/sleep frame
cluster 1
start job vp run -c './frame 3 & wait'
await pgrep -x frame
kill -s TSTP "$(pgrep -x frame)"
await listed 'any(.state == "stopped")'
if control; then vp kill -s CONT --job "$(vp jobs --json | jq '.[0].job')"; else kill -s CONT "$(pgrep -x frame)"; fi
finish job 8
expect 0 ''
