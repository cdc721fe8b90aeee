# While a frame on another machine has a draft in /tmp, an old file is moved to that name at home. The frame then renames the
# draft. The old file's contents are still there, under one name or the other. Control: the frame runs at home.
machines 2
use_farms_tmp
on 1 sh -c 'echo precious >/tmp/old'
cat >frame <<'END'
#!/usr/bin/python3
import os, time
with open("/tmp/draft", "w") as draft: draft.write("new\n")
print("written", flush=True)
while not os.path.exists("moved"): time.sleep(0.05)
os.rename("/tmp/draft", "/tmp/picture")
END
chmod +x frame
start shot on 1 vp run --place here -c '(echo $VPID; until [ -e go ]; do sleep 0.1; done; exec ./frame) & wait $!'
await said shot .
trigger on 1 vp migrate "$(cat shot.out)" 2
touch go
await said shot written
on 1 mv /tmp/old /tmp/draft
touch moved
finish shot 30
on 1 grep -qs precious /tmp/draft /tmp/picture || fail "the old file is gone; $seen"
