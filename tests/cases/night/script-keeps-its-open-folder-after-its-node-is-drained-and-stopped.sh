# A script has a folder open, with no lock on it, and waits for a frame. Their node is drained, which gives 0, and is then stopped.
# As operations.md says, that harms no job: both can still use the folder. Control: the node is not drained or stopped.
machines 4
mkdir textures
echo wood >textures/floor
install /dev/stdin shot <<'END'
#!/bin/bash
exec 9<textures
sh -c 'touch begun; until [ -e go ]; do sleep 0.2; done; cat /dev/fd/9/floor'
cat /dev/fd/9/floor
END
start shot on 1 vp run -c 'migrate 4; exec ./shot'
await test -e begun
trigger on 1 vp drain 4
trigger on 4 vp cluster down
touch go
finish shot 20
expect 0 "wood wood"
