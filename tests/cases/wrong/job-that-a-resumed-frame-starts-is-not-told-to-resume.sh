# VP_RESUME is 1 only if an earlier attempt had the same inputs. A new job has had none, even if a resumed need starts it.
# Control: that need is not evicted.
cluster 3
cat >step <<'END'
#!/bin/sh
: >begun
until [ -e go ]; do sleep 0.1; done
vp run need -i scene -o picture sh -c 'echo "resume=${VP_RESUME:-0}"; : >picture'
END
chmod +x step
touch scene
start job vp run need --retry 1 ./step
await test -e begun
trigger rm begun
trigger vp requeue "$(vp jobs --json | jq '.[0].job')"
await test -e begun
touch go
finish job 20
expect 0 resume=0
