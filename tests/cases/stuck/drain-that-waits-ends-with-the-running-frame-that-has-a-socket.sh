# A dash script renders one frame after another, each in a subshell whose renderer listens on a UNIX socket.
# `vp drain --wait` waits for the frame that is running, and not for the whole shot. Control: it listens on nothing.
machines 4
cat >render <<END
#!/usr/bin/python3
import os, socket, time
$(trigger echo 'end = socket.create_server(f"frame{os.getpid()}", family=socket.AF_UNIX)')
print(socket.gethostname(), flush=True)
time.sleep(3)
END
printf '#!/bin/sh\nuntil [ -e go ]; do (./render); done\n' >shot
chmod +x shot render
start shot on 4 vp run --place here ./shot
await said shot render4
try drain 12 on 1 vp drain --wait 4
[[ $status = 0 && $(grep -c render4 shot.out) -le 2 ]] || fail "$(grep -c render4 shot.out) frames began on the node; $seen"
touch go
finish shot 10
[ "$status" = 0 ] || fail "$seen"
