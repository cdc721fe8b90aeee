# A frame under `need` that removes its output folder in /tmp, if there is one, leaves no pictures of an earlier run in it.
vp() { if [ "${2:-}" = plan ]; then command vp "$@" --tag 2=gpu; else command vp "$@"; fi; }
machines 2
use_farms_tmp
on 1 sh -c 'mkdir /tmp/out; echo old >/tmp/out/2'
cat >frame <<'END'
#!/usr/bin/python3
import os, shutil
shutil.rmtree("/tmp/out", ignore_errors=True)
os.mkdir("/tmp/out")
print("new", file=open("/tmp/out/1", "w"))
END
chmod +x frame
try shot 30 on 1 vp run -c "$(either "need -t gpu" "") ./frame && cat /tmp/out/*"
expect 0 new
