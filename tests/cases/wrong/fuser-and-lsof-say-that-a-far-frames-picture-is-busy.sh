# A script asks fuser and lsof whether its frame on another machine still has a picture open. They say yes. Control: plain Linux.
machines 2
file_server 1 2
cat >writer <<'END'
#!/usr/bin/python3
import os, time
file = open("files/picture", "w"); open("ready", "w").close()
while not os.path.exists("asked"): time.sleep(0.05)
END
chmod +x writer
for tool in fuser lsof; do
	rm -f ready asked
	try shot 30 on 1 env PATH="$PATH:/mnt/lib/plain" $(either 'vp run --place here' dash) -c "(migrate 2; exec ./writer) & until [ -e ready ]; do sleep 0.05; done
		if $tool files/picture >/dev/null 2>&1; then echo busy; else echo free; fi; : >asked; wait"
	seen="$tool: $seen"
	expect 0 busy
done
