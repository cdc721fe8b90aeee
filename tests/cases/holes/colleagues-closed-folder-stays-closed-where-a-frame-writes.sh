# A frame writes into a colleague's folder in /tmp that only their group may enter. No other user can read the file while the frame
# runs, on any machine. Control: it runs at home.
machines 2
use_farms_tmp
on 1 install -d -o 61103 -g 100 -m 770 /tmp/team
cat >frame <<'END'
#!/usr/bin/python3
import os, time
try: os.mkdir("/tmp/team")
except FileExistsError: pass
with open("/tmp/team/plate", "w") as plate: plate.write("secret\n")
print("written", flush=True)
while not os.path.exists("over"): time.sleep(0.1)
END
chmod +x frame
start shot on 1 setpriv --reuid 61102 --regid 100 --clear-groups vp run --place here -c '
	(echo $VPID; until [ -e go ]; do sleep 0.1; done; exec ./frame) & wait $!'
await said shot .
trigger on 1 vp migrate "$(cat shot.out)" 2
touch go
await said shot written
for n in 1 2; do
	! on $n setpriv --reuid 61101 --regid 61101 --clear-groups cat /tmp/team/plate 2>/dev/null || fail "another user read it on machine $n"
done
touch over
finish shot 30
[ "$status" = 0 ] || fail "$seen"
[ "$(on 1 stat -c %a:%u /tmp/team /tmp/team/plate | xargs)" = "770:61103 644:61102" ] || fail "home has $(on 1 ls -laR /tmp/team | xargs)"
