# A loop reads its list on descriptor 3, to keep it from its commands. A need that never reads that is tried again like any other.
# Control: descriptor 3 is closed for each need.
plan="--cores 8" machines 3
cat >render <<'END'
#!/bin/sh
: >"begun$1"
until [ -e go ]; do sleep 0.1; done
[ "$VP_ATTEMPT" = 2 ] && : >"picture$1"
END
cat >shot <<END
while read -r frame <&3; do
	need --retry 1 --on fail ./render "\$frame" $(either '' '3<&-') &
	until [ -e "begun\$frame" ]; do sleep 0.1; done
done 3<frames
: >go
wait
ls picture*
END
chmod +x render
seq 3 >frames
try job 20 on 1 vp run ./shot
expect 0 'picture1 picture2 picture3'
