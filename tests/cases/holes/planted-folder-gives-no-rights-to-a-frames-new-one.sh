# A frame makes a private folder in /mnt/ssd, and stops if that name is taken. Another user has put a folder of that name, with an access list
# for himself, on the artist's machine. He cannot read what the frame writes, on any machine. Control: the frame runs at home.
machines_with_disks 2
in_users() { on "$1" setpriv --reuid "$2" --regid "$2" --groups 100 "${@:3}"; }
in_users 1 61101 python3 -c '
import os, struct
os.mkdir("/mnt/ssd/work")
os.chown("/mnt/ssd/work", -1, 100)
acl = struct.pack("I", 2) + b"".join(struct.pack("HHi", *each) for each in [(1, 7, -1), (2, 7, 61101), (4, 0, -1), (16, 7, -1), (32, 7, -1)])
for kind in "access", "default": os.setxattr("/mnt/ssd/work", "system.posix_acl_" + kind, acl)'
cat >frame <<'END'
#!/bin/sh
umask 077
mkdir /mnt/ssd/work && echo secret >/mnt/ssd/work/plate
echo tried
until [ -e over ]; do sleep 0.1; done
END
chmod +x frame
start shot in_users 1 61102 vp run --place here -c '(echo $VPID; until [ -e go ]; do sleep 0.1; done; exec ./frame) & wait $!'
await said shot .
trigger on 1 vp migrate "$(cat shot.out)" 2
touch go
await said shot tried
leaks=
! on 2 attacker cat /mnt/ssd/work/plate 2>/dev/null || leaks+="on the frame's machine; "
touch over
finish shot 30
! on 1 attacker cat /mnt/ssd/work/plate 2>/dev/null || leaks+="at home afterwards; "
[ -z "$leaks" ] || fail "the other user read it $leaks$seen"
