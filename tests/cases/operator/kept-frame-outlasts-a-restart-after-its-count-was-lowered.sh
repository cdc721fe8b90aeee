# "Lowering a count ends nothing", and a kept frame whose script lives keeps its licences booked while its daemon is restarted.
# So both frames go on, and neither is begun twice. Control: the count is not lowered.
plan='--cores 2 --tag 4=gpu' machines 4
on 1 vp count nuke 2 >/dev/null
: >runs
job=$(on 1 vp run --detach --place here need --each 1-2 -t gpu -r nuke=1 --keep=30 --retry 2 \
	sh -c 'echo {} >>runs; until [ -e go ]; do sleep 0.1; done')
await eval '(($(wc -l <runs) == 2))'
trigger on 1 vp count nuke 1 >/dev/null
on 4 vp cluster restart 4 >/dev/null
await eval "on 1 vp jobs --json $job | jq -e '.[0].notices // \"\" | contains(\"kept frame\")' >/dev/null"
touch go
try shot 40 on 1 vp wait "$job"
[ "$status: $(sort runs | xargs)" = '0: 1 2' ] || fail "these frames were begun: $(sort runs | xargs); $(grep 'could not' shot.err || echo "$seen")"
