# A script asks fuser and lsof whether its frame still has a picture open. They say yes, or the job fails and says why. Control: plain Linux.
machines 2
file_server 1 2
cat >writer <<'END'
#!/usr/bin/python3
import os, time
file = open("files/picture", "w"); open("ready", "w").close()
while not os.path.exists("asked"): time.sleep(0.05)
END
chmod +x writer
try shot 30 on 1 $(either 'vp run --place here' "env PATH=/mnt/lib/plain:$PATH dash") -c "(migrate 2; exec ./writer) & until [ -e ready ]; do sleep 0.05; done
	for tool in fuser lsof; do if \$tool files/picture >/dev/null 2>&1; then echo busy; else echo free; fi; done; : >asked; wait"
expect_or_failure 'busy busy'
[ "$status" = 0 ] || grep -q '^vp: .*who has a file open' shot.err || fail "$seen"
