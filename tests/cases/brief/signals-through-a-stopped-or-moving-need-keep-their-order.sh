# A script signals a frame under `need --retry` by its PID and by its group in turn, first while `need` is moved about, and then while it
# is stopped. All arrive in the order sent. The frame then stops its own `need`, and is continued. Control: the need has no --retry.
cat >frame <<'END'
trap 'seen=${seen}a' USR1
trap 'seen=${seen}b' USR2
trap 'echo $seen; kill -STOP $(cat pid); exit' TERM
: >ready
while :; do sleep 0.1; done
END
cat >shot <<'END'
set -m
need -t render $1 vsh frame &
need=$!
echo $need >pid
until [ -e ready ]; do sleep 0.1; done
[ -z "$1" ] || { until [ -e moved ]; do migrate $need 2; migrate $need 1; done; } &
i=0
while [ $((i += 1)) -le 100 ]; do kill -USR1 $need && kill -USR2 -$need || exit; done
: >moved
wait $!
kill -STOP $need
for i in 1 2 3 4 5; do kill -USR1 $need && kill -USR2 -$need || exit; done
kill -TERM $need
while kill -CONT $need 2>/dev/null; do sleep 0.1; done
END
vp cluster up --nodes 3 --tag 3=render >/dev/null
try job 60 env VP_NODE=1 vp run --place here shot "$(either --retry=1 '')"
[ "$output" = "$(printf 'ab%.0s' {1..105})" ] || fail "$seen"
