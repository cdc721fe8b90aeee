# A log is put aside and an empty one takes its name, as logrotate does it, while the job writes on to the old one.
# `vp logs -f` prints all that the job writes. The control renames nothing.
cluster 1
job=$(vp run --detach --output log -c 'echo first; until [ -e go ]; do sleep 0.1; done; echo second; echo third >>log')
start follower vp logs -f "$job"
await said follower first
trigger mv log log.1
touch log
sleep 0.5
touch go
finish follower 15
expect 0 "first second third"
