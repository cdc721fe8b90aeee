# A frame under `need --retry` is paused, and is sent more signals than its queue holds. Each one whose kill gave 0 arrives
# once it is continued. Control: the need has no --retry.
cat >frame <<'END'
trap 'got=$((got + 1))' USR1
trap 'echo $got >got; exit' USR2
: >ready
while :; do sleep 0.1; done
END
cat >shot <<'END'
need $1 vsh frame &
frame=$!
until [ -e ready ]; do sleep 0.1; done
kill -STOP $frame
for sender in $(seq 70); do
  { i=0 sent=0; while [ $((i += 1)) -le 1000 ]; do kill -USR1 $frame 2>/dev/null && sent=$((sent + 1)); done; echo $sent >>sent; } &
  senders="$senders $!"
done
wait $senders
kill -CONT $frame
sleep 2
until kill -USR2 $frame; do sleep 0.1; done
wait $frame
echo $(($(paste -sd+ sent))) $(cat got)
END
cluster 1
try job 60 vp run shot "$(either --retry=1 '')"
read -r sent got <job.out || fail "$seen"
[ "$sent" = "$got" ] || fail "$sent kills gave 0, and $got signals arrived"
