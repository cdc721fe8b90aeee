# A frame of root's job that runs as an ordinary user overwrites that user's file of mode 600 in /tmp. No other user can
# read it while the frame runs, on any machine. Control: it runs at home.
machines 2
use_farms_tmp
on 1 install -o 61102 -g 100 -m 600 /dev/null /tmp/plate
cat >frame <<'END'
echo secret >/tmp/plate
echo written
until [ -e over ]; do sleep 0.1; done
END
start shot on 1 vp run --place here -c '
	(echo $VPID; until [ -e go ]; do sleep 0.1; done; exec setpriv --reuid 61102 --regid 100 --clear-groups /bin/sh frame) & wait $!'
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
