# A frame writes into a folder in /tmp whose default ACL makes new files private, and overwrites a colleague's file there that only
# their group may read. No other user can read either while the frame runs, on any machine. Control: it runs at home.
machines 2
use_farms_tmp
on 1 install -d -o 61102 -g 100 -m 755 /tmp/plates
on 1 install -d -m 777 /tmp/team
on 2 install -d -m 777 /tmp/team
on 1 install -o 61103 -g 100 -m 660 /dev/null /tmp/team/plate
on 1 python3 - <<'END'
import os, struct
owner, group, others = 1, 4, 32
entries = (owner, 7, -1), (group, 0, -1), (others, 0, -1)
os.setxattr('/tmp/plates', 'system.posix_acl_default', struct.pack('<I', 2) + b''.join(struct.pack('<HHi', *entry) for entry in entries))
END
cat >frame <<'END'
#!/usr/bin/python3
import os, time
try: os.mkdir("/tmp/plates")
except FileExistsError: pass
for path in "/tmp/plates/new", "/tmp/team/plate":
    with open(path, "w") as plate: plate.write("secret\n")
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
	for path in /tmp/plates/new /tmp/team/plate; do
		! on $n setpriv --reuid 61101 --regid 61101 --clear-groups cat $path 2>/dev/null || fail "another user read $path on machine $n"
	done
done
touch over
finish shot 20
