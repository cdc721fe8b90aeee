# In bash, a command with `&` inherits its loop's list as stdin. A need that never reads that can make way like any other.
# Control: each need is given /dev/null.
cluster 3
cat >render <<'END'
#!/bin/sh
echo $$ >"begun$1"
until [ -e go ]; do sleep 0.1; done
END
cat >shot <<END
#!/bin/bash
while read -r frame; do
	need --retry 1 --evict TERM:1 ./render "\$frame" $(either '' '</dev/null') &
	until [ -s "begun\$frame" ]; do sleep 0.1; done
done <frames
wait
END
chmod +x render shot
seq 2 >frames
start job vp run ./shot
await test -s begun2
try requeue 10 vp requeue "$(cat begun1)"
expect 0 ''
touch go
finish job 20
expect 0 ''
