# Frames that succeed are not counted as failed too, when an idle worker is stopped and coordinators are then drained.
# The jobs end one after another, so that some end just before a drained coordinator would have saved their counts.
plan='--cores 64 --tag 4=main --tag 5=spare' machines 6
cat >shot.sh <<'END'
need -t spare true
frame() { until [ -e go ]; do sleep 0.02; done; sleep "$1"; }
for f in 1 2 3; do need -t main frame "$1" & done
wait
END
for seconds in $(seq 0.4 0.08 2.3); do on 4 vp run --detach --place here --output /dev/null shot.sh "$seconds"; done >/dev/null
sleep 1
on 5 vp cluster stop 5
is_down() { on 4 vp nodes --json | jq -e '.[4].state == "down"' >/dev/null; }
await is_down
touch go
for n in 2 3; do trigger start "drain$n" on 4 vp drain "$n"; done # At least one is not the first coordinator.
sleep 7
wrong=$(on 4 vp jobs --json | jq -c 'map({done, failed, exact, lost} | select(.done != 4 or .failed != 0))')
[ "$wrong" = '[]' ] || fail "each job's 4 frames succeeded, but vp jobs says $wrong"
