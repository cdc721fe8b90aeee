# A frame writes a take in /tmp, and renames a link to it onto an older, private file. The take keeps its mode.
# Control: the frame runs at home.
machines 2
use_farms_tmp
on 1 sh -c 'echo old >/tmp/latest; chmod 600 /tmp/latest'
printf '#!/bin/sh\necho new >/tmp/a-take; ln /tmp/a-take /tmp/draft; mv /tmp/draft /tmp/latest\n' >frame
chmod +x frame
start shot on 1 vp run --place here -c '(echo $VPID; until [ -e go ]; do sleep 0.05; done; exec ./frame) & wait $!'
await said shot .
trigger on 1 vp migrate "$(cat shot.out)" 2
touch go
finish shot 20
[ "$status $(on 1 stat -c %a /tmp/a-take)" = "0 644" ] || fail "its mode is $(on 1 stat -c %a /tmp/a-take); $seen"
