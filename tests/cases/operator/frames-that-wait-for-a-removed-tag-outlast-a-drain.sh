# The only GPU machine loses its tag while its driver is mended. "What waits for it goes on waiting", and a drain that gives 0 harms no job.
# So the queued frames outlast a drain of their script's machine, and are rendered once the tag is back. Control: the tag stays.
plan='--cores 1 --tag 4=gpu' machines 4
job=$(on 1 vp run --detach --place here --retry 2 --output log need --each 1-4 -t gpu --retry 2 \
	sh -c 'touch begun; until [ -e go ]; do sleep 0.1; done; echo whole >{}.exr')
await test -e begun
await eval "on 1 vp status --json $job | jq -e '.[0].queued == 3' >/dev/null"
trigger on 1 vp tag 4 -gpu
on 1 vp drain 1
sleep 1 # The frames ask for room again where they have arrived.
on 1 vp tag 4 +gpu
touch go
try shot 30 on 1 vp wait "$job"
[ "$status" = 0 ] || fail "$seen; $(tail -n 2 log | xargs -0)"
