# A shot from a workstation starts a second job with `vp run`, which works on another machine. Both append to one log, and all lines are there.
# Control: the shot is started on a machine that has a node.
machines 3
workstation
file_server 1 2 3 9
cat >lines <<'END'
exec 3>>files/log
: >began-$1
until [ -e began-a ] && [ -e began-b ]; do sleep 0.02; done
for i in $(seq 20); do echo "$1 $i" >&3; sleep 0.02; done
END
cat >shot <<'END'
case $(hostname) in render2) other=3 ;; *) other=2 ;; esac
vp run --place here -c "migrate $other; . ./lines" lines b 2>&1 &
(set -- a; . ./lines)
wait
END
try shot 25 on $(either 9 1) vp run --place here shot
expect 0 ""
[ "$(wc -l <server/log)" = 40 ] || fail "both gave 0, and the log has $(wc -l <server/log) lines of 40"
