# While an ordinary user's job runs, root upgrades the second machine's own copy of a tool's file. Later frames read the model's version,
# and what the job itself has written on that machine. Control: the upgrade comes before the job begins.
mkdir tools
machines 2
put() { on "$1" sh -c "echo version-$2 >tools/shader"; }
for n in 1 2; do
	on $n sh -c 'mount -t tmpfs -o mode=755 tmpfs tools; echo old >tools/notes; chmod 666 tools/notes'
	put $n 1
done
! control || put 2 2
sleep 2
start job on 1 victim vp run -c 'echo ready >&2; until [ -e go ]; do sleep 0.1; done
	(migrate 2; cat tools/shader); migrate 2; echo own >tools/notes; cat tools/notes'
await grep -q ready job.err
sleep 1
trigger put 2 2
touch go
finish job 30
expect 0 'version-1 own'
