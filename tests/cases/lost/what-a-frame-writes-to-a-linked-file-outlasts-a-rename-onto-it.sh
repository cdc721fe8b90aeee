# A file in /tmp has two names. A frame writes to one, and then renames another file onto that. The other name has what it wrote, or the job fails.
# Control: the frame runs at home.
machines 2
use_farms_tmp
on 1 sh -c 'echo old >/tmp/take; ln /tmp/take /tmp/kept'
printf '#!/bin/sh\necho new >/tmp/take; echo next >/tmp/draft; mv /tmp/draft /tmp/take\n' >frame
chmod +x frame
start shot on 1 vp run --place here -c '(echo $VPID; until [ -e go ]; do sleep 0.05; done; exec ./frame) & wait $!'
await said shot .
trigger on 1 vp migrate "$(cat shot.out)" 2
touch go
finish shot 20
[ "$status" != 0 ] || [ "$(on 1 cat /tmp/kept)" = new ] || fail "the other name has $(on 1 cat /tmp/kept); $seen"
