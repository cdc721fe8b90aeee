# Two frames append to one log on a FUSE file server. One reaches it through a bind mount of its folder. All lines are there, or the job fails.
# Control: both use one path.
machines 3
file_server 1 2 3
mkdir server/logs bound
for n in 1 2 3; do on $n mount --bind files/logs bound; done
cat >shot <<'EOF'
turn() { until [ -e $1 ]; do sleep 0.02; done; echo $1 >&3; : >$2; }
(migrate 2; exec 3>>files/logs/log; turn a b; turn c d) &
(migrate 3; exec 3>>$1/log; : >a; turn b c; turn d e) &
wait
EOF
try shot 30 on 1 vp run --place here shot "$(either bound files/logs)"
output=$(xargs <server/logs/log)
seen+=", and the log gave: $output"
expect 0 "a b c d"
