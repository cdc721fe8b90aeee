# A recipe with a redirection is run by a shell, which is placed on any machine. The loss of a machine that never had `make` costs no frame,
# and no line of a log. Control: `--place here`.
machines 6
on 1 vp count licence 1 >/dev/null
printf '#!/bin/sh\nuntil [ -e go ]; do sleep 0.2; done; echo rendered; : >out.$1\n' >render
chmod +x render
printf 'all: %s\nout.%%:\n\t@need -r licence=1 --retry 3 ./render $* >log.$*\n' "$(echo out.{1..18})" >Makefile
start shot on 1 vp run --place "$(either auto here)" make -j 18
queued() { on 1 vp jobs --json | jq -e '.[0].queued == 17' >/dev/null; }
await queued
are_with_make() { on 1 vp ps --json | jq -e 'all(.node == 1 or (.command | contains("need") | not))' >/dev/null; }
within 20 are_with_make || fail "the recipes' shells have not come back to make"
unplug 6
is_down() { on 1 vp nodes --json | jq -e '.[5].state == "down"' >/dev/null; }
await is_down
touch go
finish shot 40
[[ $status != none && $(cat log.* | grep -c rendered) = 18 && $(find . -maxdepth 1 -name 'out.*' | wc -l) = 18 ]] ||
	fail "$(cat log.* | grep -c rendered) of 18 frames; $seen"
expect 0 ''
