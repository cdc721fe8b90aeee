# `vp run shot >log`: what the shot has printed is in the log when it then copies that, also if the file server takes a second over a flush.
machines 2
on 1 mount --bind scratch/tmp /tmp # So that the job can stage a flush.
options=staged file_server 1 2
echo 'echo "sleep 1" >/tmp/at-flush; echo one; sleep 0.3; echo two; cp server/log archive' >shot
try job 20 on 1 sh -c "$(either 'vp run' sh) shot >files/log"
expect 0 ""
[ "$(paste -sd' ' archive)" = "one two" ] || fail "the copy has '$(paste -sd' ' archive)'; $seen"
