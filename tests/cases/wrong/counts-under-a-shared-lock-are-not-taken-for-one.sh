# Three frames each add one to a count in /tmp, under a lock on a shared path. The count is 3, or the job fails.
machines 3
cat >frame <<'END'
#!/usr/bin/python3
import fcntl, os, time
with open("/mnt/lock", "a") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    count = int(open("/tmp/count").read()) if os.path.exists("/tmp/count") else 0
    with open(f"/tmp/{os.getpid()}", "w") as draft: print(count + 1, file=draft)
    os.replace(draft.name, "/tmp/count")
time.sleep(2)
END
chmod +x frame
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
try shot 30 on 1 $(either "vp run" dash) -c "for n in 1 2 3; do $(either "need -c $cores" "") ./frame & done; wait; cat /tmp/count"
expect 0 3
