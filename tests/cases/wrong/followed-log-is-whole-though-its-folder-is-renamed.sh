# `vp logs -f` prints all of a job's output, also if the job's folder is renamed while it runs.
# The control renames nothing.
cluster 2
mkdir wip
job=$(cd wip && vp run --detach -c 'echo first; until [ -e /mnt/go ]; do sleep 0.1; done; echo last')
start logs vp logs -f "$job"
await said logs first
trigger mv wip final
touch go
vp wait "$job"
finish logs 10
expect 0 "first last"
