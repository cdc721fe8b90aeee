# A file server goes away while a program writes to a file that it has open there. vp jobs names the path. Control: the server stays.
machines 2
caching='' file_server 1 2
cat >frame <<'END'
#!/usr/bin/python3 -S
import os, time
picture = os.open("files/picture", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
os.mkdir("ready")
while True:
    os.write(picture, b"row")
    time.sleep(0.05)
END
chmod +x frame
start job on 1 vp run --place here ./frame
await test -e ready
trigger signal STOP view1
names_path() { on 1 vp jobs --json | jq -e 'any(.waiting_for // "" | contains("/mnt/files/"))' >/dev/null; }
control || within 10 names_path || fail "vp jobs names no stalled path"
