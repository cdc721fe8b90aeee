# A script asks fuser, lsof or such a tool under another name whether its frame still has a picture open. They say yes, or the job fails and says why. Control: plain Linux.
machines 2
file_server 1 2
cat >writer <<'END'
#!/usr/bin/python3
import os, time
file = open("files/picture", "w"); open("ready", "w").close()
while not os.path.exists("asked"): time.sleep(0.05)
END
chmod +x writer
cp "$(command -v fuser)" own
for tool in fuser lsof ./own; do
	rm -f ready asked
	try shot 30 on 1 vp run --place here -c "(migrate $(either 2 1); exec ./writer) & until [ -e ready ]; do sleep 0.05; done
		if $tool files/picture >/dev/null 2>&1; then echo busy; else echo free; fi; : >asked; wait"
	[ "$output" = busy ] || { ! control && [ "$status" = 1 ]; } || fail "$tool: $seen"
done
