# A script has a folder open as descriptor 9. Wherever it and its `flock` have gone meanwhile, the lock is the script's, until it
# unlocks or closes that descriptor. Control: nothing moves.
machines 3
mkdir out
install /dev/stdin publish <<'END'
#!/bin/bash
go() { $1 vsh -c "migrate $$ $2"; }
is_free() { flock -n out true && echo free || echo held; }
exec 9<out
sleep 100 & sharer=$!
go $1 2
flock 9; is_free
flock -u 9; is_free
go $1 3
flock 9; is_free
kill $sharer; wait; is_free
exec 9<&-
flock -w 10 out echo free
# It leaves while its flock waits.
flock out sh -c ': >taken; until [ -e enough ]; do sleep 0.1; done' &
until [ -e taken ]; do sleep 0.1; done
exec 9<out
flock 9 & taker=$!
sleep 0.5; go $1 1; : >enough
wait; is_free
END
try job 60 on 1 vp run --place here ./publish "$(either env :)"
expect 0 'held free held held free held'
