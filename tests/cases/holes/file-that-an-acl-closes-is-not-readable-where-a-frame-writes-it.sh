# A frame overwrites a file in /tmp whose ACL lets one colleague read it, and keeps its group out. No other member of the
# group can read it while the frame runs, on any machine. Control: it runs at home.
machines 2
use_farms_tmp
on 1 install -o 61102 -g 100 -m 600 /dev/null /tmp/plate
on 1 python3 - <<'END'
import os, struct
owner, user, group, mask, others = 1, 2, 4, 16, 32
entries = (owner, 6, -1), (user, 4, 61103), (group, 0, -1), (mask, 4, -1), (others, 0, -1)
os.setxattr('/tmp/plate', 'system.posix_acl_access', struct.pack('<I', 2) + b''.join(struct.pack('<HHi', *entry) for entry in entries))
END
cat >frame <<'END'
echo secret >/tmp/plate
echo written
until [ -e over ]; do sleep 0.1; done
END
start shot on 1 setpriv --reuid 61102 --regid 100 --clear-groups vp run --place here -c '
	(echo $VPID; until [ -e go ]; do sleep 0.1; done; exec /bin/sh frame) & wait $!'
await said shot .
trigger on 1 vp migrate "$(cat shot.out)" 2
touch go
await said shot written
for n in 1 2; do
	! stolen=$(on $n setpriv --reuid 61101 --regid 100 --clear-groups cat /tmp/plate 2>/dev/null) ||
		fail "another user read '$stolen' in $(on $n stat -c %A /tmp/plate) on machine $n"
done
touch over
finish shot 20
[ "$status: $(on 1 cat /tmp/plate)" = "0: secret" ] || fail "$seen"
