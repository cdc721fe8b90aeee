# A renderer that answers a signal from outside its need by exiting with 0 has failed. A pause, a new size of its window, a signal that it
# ignores, its own alarm and one from its own helper cast no doubt. The control sends no signal.
cluster 2
install /dev/stdin render <<'END'
#!/bin/bash
trap : TERM USR1 WINCH CONT
trap '' HUP
[ "$1" != helper ] || (kill -USR1 $$)
[ "$1" != alarm ] || python3 -c 'import os, signal; signal.alarm(1); os.execvp("vsh", ["vsh", "-c", "sleep 9"])'
echo $$ >"began.$1"
until [ -e "go.$1" ]; do sleep 0.1; done
echo picture >"$1.exr"
END
cat >shot <<'END'
frame() {
  need -o $1.exr ./render $1 &
  until [ -s began.$1 ]; do sleep 0.1; done
  for signal in $2; do kill -s $signal $!; done
  : >go.$1
  wait $!
  echo $?
}
frame term "$TERMS"
frame usr1 "$USRS"
frame pause 'STOP CONT WINCH HUP'
frame helper
frame alarm
END
try shot 60 env TERMS="$(either TERM '')" USRS="$(either USR1 '')" vp run shot
expect 0 "$(either '1 1' '0 0') 0 0 0"
