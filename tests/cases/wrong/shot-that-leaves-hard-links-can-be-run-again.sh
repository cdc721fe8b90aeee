# A frame writes a take in /tmp, and links it as the latest. The shot is run twice, and the second take replaces the first. Control: the
# frame runs at home.
machines 2
use_farms_tmp
printf '#!/bin/sh\necho $1 >/tmp/take$1; ln /tmp/take$1 /tmp/new; mv /tmp/new /tmp/latest\n' >frame
chmod +x frame
for take in 1 2; do
	rm -f go
	start shot on 1 vp run --place here -c '(echo $VPID; until [ -e go ]; do sleep 0.05; done; exec ./frame $1) & wait $!' shot $take
	await said shot .
	trigger on 1 vp migrate "$(cat shot.out)" 2
	touch go
	finish shot 20
	[ "$status $(on 1 cat /tmp/latest)" = "0 $take" ] || fail "take $take: the latest is $(on 1 cat /tmp/latest); $seen"
done
