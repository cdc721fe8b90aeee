# A workstation's shot starts a job on machine 1, and the same user starts another there by hand. Both append to one log, and all lines are there.
# Control: the shot is started on machine 1 too.
machines 3
workstation
file_server 1 2 3 9
cat >lines <<'END'
exec 3>>files/log
: >began-$1
until [ -e began-a ] && [ -e began-b ]; do sleep 0.02; done
for i in $(seq 20); do echo "$1 $i" >&3; sleep 0.02; done
END
start shot on $(either 9 1) vp run --place here -c 'migrate 1; vp run --place here -c "migrate 2; . ./lines" lines a'
try own 25 on 1 vp run --place here -c 'migrate 3; . ./lines' lines b
expect 0 ""
finish shot 20
expect 0 ""
[ "$(wc -l <server/log)" = 40 ] || fail "both gave 0, and the log has $(wc -l <server/log) lines of 40"
