# `vp run shot >log`. The log's server stalls, the shot prints one line, and the artist presses Ctrl-C. The trap removes
# the shot's lock, which is elsewhere, and the status is the trap's. Control: plain dash, with the same stall.
cluster 2
nfs
cat >shot <<'END'
trap 'rm lock; exit 3' TERM INT
: >lock
until [ -e stalled ]; do sleep 0.1; done
echo frame 1
sleep 1000 >/dev/null &
wait
END
start job sh -c "exec $(either 'vp run' dash) shot >nfs/log"
await test -e lock
echo warm >>nfs/log
kill -s STOP "${pid_of[nfs]}"
touch stalled
sleep 1
signal INT job
within 6 test ! -e lock || true
unstall
finish job 20
[[ $status = 3 && ! -e lock ]] || fail "$([ ! -e lock ] || echo "the trap has not run; ")$seen"
