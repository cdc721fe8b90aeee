# A frame makes sure of a colleague's folder in /tmp that only their group may enter, and copies it to a shared path. The group can enter
# the copy. Control: the frame runs at home.
machines 2
use_farms_tmp
on 1 install -d -o 61103 -g 100 -m 770 /tmp/team
mkdir -m 777 out
cat >frame <<'END'
#!/usr/bin/python3
import os, shutil
try: os.mkdir("/tmp/team")
except FileExistsError: pass
shutil.copytree("/tmp/team", "out/team")
END
chmod +x frame
start shot on 1 setpriv --reuid 61102 --regid 100 --clear-groups vp run --place here -c '
	(echo $VPID; until [ -e go ]; do sleep 0.1; done; exec ./frame) & wait $!'
await said shot .
trigger on 1 vp migrate "$(cat shot.out)" 2
touch go
finish shot 30
setpriv --reuid 61103 --regid 100 --clear-groups ls out/team || fail "the copy has the mode $(stat -c %a out/team); $seen"
