# A script sends ten SIGUSR1 to a frame under `need --retry`, and then SIGUSR2 to its group. They arrive in that order.
# Control: the need has no --retry.
cat >frame <<'END'
n=0
trap 'n=$((n + 1))' USR1
trap 'echo $n; exit' USR2
: >ready
while :; do sleep 0.1; done
END
cat >shot <<'END'
set -m
need -t render $1 vsh frame &
until [ -e ready ]; do sleep 0.1; done
for i in 1 2 3 4 5 6 7 8 9 10; do kill -USR1 $!; done
kill -USR2 -$!
wait
END
vp cluster up --nodes 3 --tag 3=render >/dev/null
try job 20 env VP_NODE=1 vp run --place here shot "$(either --retry=1 '')"
expect 0 10
