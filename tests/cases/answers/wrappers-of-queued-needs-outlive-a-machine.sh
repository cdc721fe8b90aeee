# Each frame is a wrapper that calls another, which does some work and then waits for a need. The loss of a machine that never had the script
# costs no frame. Control: `--place here`.
machines 6
on 1 vp count licence 1 >/dev/null
printf '#!/bin/sh\nuntil [ -e go ]; do sleep 0.2; done; : >out.$1\n' >render
printf '#!/bin/bash\nmkdir -p logs; need -r licence=1 --retry 3 ./render $1; exit\n' >inner
echo './inner $1 & wait $!' >outer
chmod +x render inner outer
start shot on 1 vp run --place "$(either auto here)" -c 'for f in $(seq 18); do ./outer $f & done; wait'
queued() { on 1 vp jobs --json | jq -e '.[0].queued == 17' >/dev/null; }
await queued
are_with_script() { on 1 vp ps --json | jq -e 'all(.node == 1 or (.command | test("outer|inner|need") | not))' >/dev/null; }
within 20 are_with_script || fail "the wrappers have not come back to their script"
unplug 6
is_down() { on 1 vp nodes --json | jq -e '.[5].state == "down"' >/dev/null; }
await is_down
touch go
finish shot 40
made=$(find . -maxdepth 1 -name 'out.*' | wc -l)
[[ $status = 0 && $made = 18 ]] || fail "$made of 18 frames; $seen"
