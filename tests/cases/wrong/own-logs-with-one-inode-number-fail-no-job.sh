# Each machine numbers the file server's inodes itself. Frames on two machines have a log each, and so those have one number.
# The job succeeds.
machines 3
options=$(either own_numbers "") file_server 1 2 3
cat >shot <<'END'
(migrate 2; exec 3>>files/one; : >first; until [ -e second ]; do sleep 0.05; done; echo one >&3) &
(migrate 3; until [ -e first ]; do sleep 0.05; done; echo two >>files/two; : >second) &
wait
END
try shot 30 on 1 vp run --place here shot
expect 0 ""
[ "$(cat server/one server/two | xargs)" = "one two" ] || fail "the logs have: $(cat server/one server/two | xargs)"
