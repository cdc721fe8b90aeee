# A frame on another machine has a /tmp of its own, and removes a name there. The artist's file of that name stays.
machines 3
use_farms_tmp
on 1 sh -c 'echo precious >/tmp/scene'
cat >frame <<'END'
#!/bin/bash
unshare -m bash -c 'mount -t tmpfs tmpfs /tmp && hostname && rm -f /tmp/"$0"; true' scene
END
chmod +x frame
try shot 30 on 1 $(either "vp run" dash) -c 'for n in 1 2 3 4 5 6; do ./frame & done; wait'
control || grep -q 'render[23]' shot.out || fail "set-up: no frame left home: $seen"
[ "$(on 1 cat /tmp/scene)" = precious ] || fail "the artist's file is gone, and $seen"
