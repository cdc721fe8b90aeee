# A frame on another machine writes its working file in /tmp, and removes it. The one that an earlier run left at home is then gone
# too, or the job fails. Control: plain Linux.
machines 2
use_farms_tmp
cat >frame <<'END'
#!/usr/bin/python3
import os, socket, sys, time
open("on-" + socket.gethostname(), "w").close()
while len(sys.argv) > 1 and not (os.path.exists("on-render1") and os.path.exists("on-render2")): time.sleep(0.05)
if len(sys.argv) == 1 or socket.gethostname() == "render2":
    open("/tmp/working", "w").write("new")
    os.unlink("/tmp/working")
END
chmod +x frame
on 1 sh -c 'echo old >/tmp/working'
cores=$(on 1 vp nodes --json | jq "[.[].cores] | min | floor")
try shot 30 on 1 $(either "vp run" dash) -c "$(either "need -c $cores ./frame far & need -c $cores ./frame far; wait" ./frame); test -e /tmp/working || echo gone"
expect 0 gone
