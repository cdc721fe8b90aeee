# Two subshells on two machines append to one log on the file server. Just after the second has opened it, its machine drops
# the log's name from its cache, as it may when two processes create the file at once. Every line is there.
machines 3
options=staged file_server 1 2 3
trigger on 3 sh -c 'echo "touch /tmp/deny; stat /mnt/files/log; touch /mnt/forgot" >/tmp/at-flush'
cat >shot <<'END'
after() { until [ -e $1 ]; do sleep 0.05; done; }
(migrate 2; exec 3>>files/log; : >first; after second; echo one >&3; : >written) &
(migrate 3; after first; exec 3>>files/log; : >second; after written; echo two >&3) &
wait
END
try shot 30 on 1 vp run --place here shot
expect 0 ""
trigger test -e forgot
[ "$(xargs <server/log)" = "one two" ] || fail "the log has: $(xargs <server/log)"
