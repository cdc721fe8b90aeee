# Frames that each miss an entry of a cache in /tmp, and rename the same bytes into place, succeed.
machines 3
cat >frame <<'END'
#!/usr/bin/python3
import os, time
os.makedirs("/tmp/cache", exist_ok=True)
if not os.path.exists("/tmp/cache/shader"):
    with open(f"/tmp/cache/{os.getpid()}", "w") as draft: draft.write("compiled\n")
    os.replace(draft.name, "/tmp/cache/shader")
time.sleep(1)
END
chmod +x frame
try shot 30 on 1 $(either "vp run" dash) -c './frame & ./frame & ./frame & wait; cat /tmp/cache/*'
expect 0 compiled
