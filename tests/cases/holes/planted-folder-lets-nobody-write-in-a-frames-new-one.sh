# A frame makes a private folder in /mnt/ssd, and stops if that name is taken. Another user, who shares no group with it, has put a folder of
# that name and of mode 733 on the artist's machine. He cannot replace the frame's file. Control: the frame runs at home.
machines_with_disks 2
on 1 attacker mkdir -m 733 /mnt/ssd/work
cat >frame <<'END'
#!/bin/sh
umask 077
mkdir /mnt/ssd/work && echo 'echo own' >/mnt/ssd/work/step || { echo tried; exit 0; }
echo tried
until [ -e over ]; do sleep 0.1; done
. /mnt/ssd/work/step
END
chmod +x frame
start shot on 1 victim vp run --place here -c '(echo $VPID; until [ -e go ]; do sleep 0.1; done; exec ./frame) & wait $!'
await said shot .
trigger on 1 vp migrate "$(cat shot.out)" 2
touch go
await said shot tried
on 2 attacker sh -c 'echo "echo planted code runs as \$(id -u)" >/mnt/ssd/work/new && mv -f /mnt/ssd/work/new /mnt/ssd/work/step' 2>/dev/null && replaced=yes || replaced=
touch over
finish shot 30
[ -z "$replaced" ] || fail "the other user replaced the frame's file; $seen"
