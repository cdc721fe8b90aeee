# A show's folder has a name in Latin-1, as an old archive gives it. `vp web` still shows its frame's log.
cluster 1
folder=$(either $'caf\xe9' café)
mkdir "$folder"
job=$(env -C "$folder" vp run --detach -c 'need --log frame.log echo rendered')
vp wait "$job"
start web vp web
await said web token
address=$(cat web.out)
try log 10 curl -s "${address/\?/log?}&job=$job&pid=$(vp frames --json "$job" | jq '.[0].pid')"
expect 0 '{"log":"rendered\n"}'
