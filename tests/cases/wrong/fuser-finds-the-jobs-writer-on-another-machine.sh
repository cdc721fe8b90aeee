# A script asks fuser and lsof whether its frame still has a picture open. They say yes, or the job fails. Control: one machine.
machines 2
file_server 1 2
cat >writer <<'END'
#!/usr/bin/python3
import os, time
file = open("files/picture", "w"); open("ready", "w").close()
while not os.path.exists("asked"): time.sleep(0.05)
END
chmod +x writer
try shot 30 on 1 vp run --place here -c "(migrate $(either 2 1); exec ./writer) & until [ -e ready ]; do sleep 0.05; done
	for tool in fuser lsof; do if \$tool files/picture >/dev/null 2>&1; then echo busy; else echo free; fi; done; : >asked; wait"
expect_or_failure 'busy busy'
