# An operator stops a program with SIGTSTP for its real PID. SIGCONT for that PID continues it. Control: `vp kill` sends the SIGCONT.
cluster 1
start job vp run -c 'python3 -uc "import os, time; os.setpgid(0, 0); print(1); time.sleep(100)" & wait'
await said job 1
kill -s TSTP "$(pgrep -x python3)"
await listed 'any(.state == "stopped")'
if control; then vp kill -s CONT --job "$(vp ps --json | jq '.[0].job')"; else kill -s CONT "$(pgrep -x python3)"; fi
within 5 listed 'all(.state != "stopped")' || fail "it stays stopped"
