# A frame writes into a colleague's folder in /tmp that only their group may enter, and touches the folder, to keep cleaners away. Its file
# arrives. Control: it does not touch it.
machines 2
use_farms_tmp
on 1 install -d -o 61103 -g 100 -m 770 /tmp/team
printf '#!/bin/sh\nmkdir -p /tmp/team; echo plate >/tmp/team/plate; %s /tmp/team\n' "$(either touch :)" >frame
chmod +x frame
start shot on 1 setpriv --reuid 61102 --regid 100 --clear-groups vp run --place here -c '
	(echo $VPID; until [ -e go ]; do sleep 0.1; done; exec ./frame) & wait $!'
await said shot .
on 1 vp migrate "$(cat shot.out)" 2
touch go
finish shot 30
[ "$status" = 0 ] && on 1 test -s /tmp/team/plate || fail "$seen"
