# Two jobs are started on one machine, and each has a frame that appends to one log on the file server. The frames come to run on
# different machines. Both lines are there.
machines 3
file_server 1 2 3
cat >shot <<'END'
migrate $1; exec 3>>files/log; : >$3
until [ -e $4 ]; do sleep 0.05; done
echo $2 >&3; : >$2
END
start first on 1 vp run --place here shot 2 one opened both
await test -e opened
try second 30 on 1 vp run --place here shot "$(either 3 2)" two both one
expect 0 ""
finish first 30
expect 0 ""
[ "$(xargs <server/log)" = "one two" ] || fail "the log has: $(xargs <server/log)"
