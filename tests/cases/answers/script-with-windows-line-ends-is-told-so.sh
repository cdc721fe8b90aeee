# A script that was saved on Windows cannot run, and the message says why. Control: it has Unix line ends, and runs.
cluster 2
for interpreter in /bin/sh '/usr/bin/env bash'; do
	printf '#!%s\necho rendered\n' "$interpreter" >shot
	trigger sed -i 's/$/\r/' shot
	chmod +x shot
	for way in '' -c; do
		try shot 20 vp run $way ./shot
		if control; then expect 0 rendered; else expect 127 '' && { grep -q CRLF shot.err || fail "$seen"; }; fi
	done
done

echo 'echo rendered' >shot
trigger sed -i 's/$/\r/' shot
try shot 20 vp run shot
if control; then expect 0 rendered; else expect 127 '' && { grep -q CRLF shot.err || fail "$seen"; }; fi
