# Frames under `need` each make their folder in /tmp if they do not find it, though a sibling's has come home meanwhile.
vp() { if [ "${2:-}" = plan ]; then command vp "$@" --tag 2=gpu --cores 2; else command vp "$@"; fi; }
machines 2
printf '#!/bin/sh\nsleep $1; [ -d /tmp/out ] || mkdir /tmp/out; echo $1 >/tmp/out/$1\n' >frame
chmod +x frame
try shot 30 on 1 vp run -c 'for n in 0.5 1.5; do need -t gpu ./frame $n & done; wait; cat /tmp/out/*'
expect 0 "0.5 1.5"
