# A frame writes a file in /tmp, and gives it a second name. The shot is run twice, and both names have the second take, in one file.
# Control: the frame runs at home.
machines 2
use_farms_tmp
printf '#!/bin/sh\necho $1 >/tmp/take; rm -f /tmp/latest; ln /tmp/take /tmp/latest\n' >frame
chmod +x frame
for take in 1 2; do
	rm -f go
	start shot on 1 vp run --place here -c '(echo $VPID; until [ -e go ]; do sleep 0.05; done; exec ./frame $1) & wait $!' shot $take
	await said shot .
	trigger on 1 vp migrate "$(cat shot.out)" 2
	touch go
	finish shot 20
	found=$(on 1 sh -c 'cat /tmp/take /tmp/latest; stat -c %h /tmp/take' | xargs)
	[ "$status $found" = "0 $take $take 2" ] || fail "take $take: home has '$found'; $seen"
done
