# `timeout` signals the whole process group of a standalone shell, so the shell's background loops end with it. Control: dash.
echo '(: >begun; while :; do sleep 0.1; echo frame >>log; done) & wait' >script
try script 10 timeout 2 "$(either vsh dash)" script
expect 124 ""
[ -e begun ]
sleep 0.3
before=$(wc -l <log)
sleep 1
[ "$(wc -l <log)" = "$before" ] || fail "the loop goes on after timeout has returned"
