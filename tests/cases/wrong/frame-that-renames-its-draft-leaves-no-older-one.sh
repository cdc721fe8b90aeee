# A frame on another machine writes a draft in /tmp, and renames it. The draft that an earlier run left at home is then gone too, and
# the job succeeds. A write-protected file stays, and so does one in a folder that the frame could not have made at home: the job then
# fails. Control: the frame runs at home.
machines 2
use_farms_tmp
as_artist() { on 1 setpriv --reuid 61102 --regid 100 --clear-groups "$@"; }
as_artist sh -c 'mkdir /tmp/work; for name in draft protected work/draft; do echo old >/tmp/$name; done; chmod 444 /tmp/protected'
cat >frame <<'END'
#!/usr/bin/python3
import os, sys
path = "/tmp/" + sys.argv[1]
if "/" in sys.argv[1]: os.mkdir(os.path.dirname(path))
with open(path, "w") as draft: draft.write("new\n")
os.rename(path, "/tmp/picture") if sys.argv[1] == "draft" else os.unlink(path)
END
chmod +x frame
for name in draft protected work/draft; do
	rm -f go shot.out
	start shot as_artist vp run --place here -c '(echo $VPID; until [ -e go ]; do sleep 0.1; done; exec ./frame $1) & wait $!' shot $name
	await said shot .
	trigger on 1 vp migrate "$(cat shot.out)" 2
	touch go
	finish shot 20
	if [ $name = draft ]; then
		[ "$status: $(on 1 sh -c 'cat /tmp/picture /tmp/draft 2>/dev/null')" = "0: new" ] || fail "$name: $seen"
	else
		[ "$status" != 0 ] && [ "$(on 1 cat /tmp/$name)" = old ] || fail "$name: $seen"
	fi
done
