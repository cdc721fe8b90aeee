# `vp run shot >log 2>&1`, with the log on a FUSE file server that has stalled. The shot is not writing.
# Ctrl-C ends it, and the prompt returns. Control: plain dash, with the same stall.
cluster 2
nfs
cat >shot <<'END'
trap ': >interrupted; exit 3' INT
: >begun
while :; do sleep 0.2; done
END
start job sh -c "exec $(either 'vp run' dash) shot >nfs/log 2>&1"
await test -e begun
kill -s STOP "${pid_of[nfs]}"
signal INT job
within 10 test -e interrupted && reached=yes || reached=
finish job 10
unstall
[ -n "$reached" ] || fail "the shot still runs 10 s after Ctrl-C"
expect 3 ""
