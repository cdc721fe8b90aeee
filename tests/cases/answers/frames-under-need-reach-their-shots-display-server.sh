# A shot starts one server on a UNIX socket, as for a virtual display, and its frames find that by a number in their environment. With more
# frames than its machine has cores, they wait their turn, and none fails. Control: the frames have no need.
# The socket is on the file server, since one in the rig's /tmp would work from every machine.
vp() { if [ "${2:-}" = plan ]; then command vp "$@" --cores 2; else command vp "$@"; fi; }
machines 4
file_server 1 2 3 4
cat >display.py <<'SHOT'
import os, socket, sys, time
end, name = socket.socket(socket.AF_UNIX), "files/display" + os.environ["SCREEN"]
if sys.argv[1] == "serve":
    end.bind(name), end.listen(1000), open("ready", "w").close()
    while not os.path.exists("over"):
        time.sleep(0.1)
    os.unlink(name)
else:
    end.connect(name), time.sleep(1)
SHOT
cat >shot <<'SHOT'
#!/bin/bash
export SCREEN=7
python3 display.py serve &
until [ -e ready ]; do sleep 0.1; done
for frame in $(seq "$1"); do $2 python3 display.py draw & frames+=($!); done
failed=0
for frame in "${frames[@]}"; do wait "$frame" || ((++failed)); done
touch over
wait
echo "$failed of $1 failed"
SHOT
chmod +x shot
frames=$(on 1 vp nodes --json | jq 'map(.cores) | add')
try shot 40 on 1 vp run ./shot "$frames" "$(either need '')"
expect 0 "0 of $frames failed"
