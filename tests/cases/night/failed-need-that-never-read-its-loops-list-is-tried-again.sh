# In bash, a command with `&` inherits its loop's list as stdin. A need that never reads that is tried again like any other.
# Control: each need is given /dev/null.
cluster 3
cat >render <<'END'
#!/bin/sh
: >"begun$1"
until [ -e go ]; do sleep 0.1; done
[ "$VP_ATTEMPT" = 2 ] && : >"picture$1"
END
cat >shot <<END
#!/bin/bash
while read -r frame; do
	need --retry 1 --on fail ./render "\$frame" $(either '' '</dev/null') &
	until [ -e "begun\$frame" ]; do sleep 0.1; done
done <frames
: >go
wait
ls picture*
END
chmod +x render shot
seq 3 >frames
try job 20 vp run ./shot
expect 0 'picture1 picture2 picture3'
