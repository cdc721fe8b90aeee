# A job was started on machine 4, whose only node is then drained and stopped. If `vp drain` gives 0, that harms no job:
# this one, which writes a note in /tmp at its end, still gives 0. Control: the node is back before the job ends.
machines 4
printf 'echo ready; until [ -e go ]; do sleep 0.1; done; date >/tmp/last-run\n' >script
start shot on 4 vp run ./script
await said shot ready
try drain 30 on 1 vp drain 4
if [ "$status" = 0 ]; then
	on 4 vp cluster stop 4
	await eval 'on 1 vp nodes --json | jq -e ".[3].state == \"down\"" >/dev/null'
	! control || on 4 vp cluster restart 4
fi
touch go
finish shot 20
expect 0 ready
