# A job is stopped, killed and resumed. A repeat of that stop under the same request ID delivers nothing a second time,
# so the resumed job finishes. The control leaves out the repeat.
cluster 3
job=$(vp run --detach --retry 1 -c ': >"attempt$VP_ATTEMPT"; until [ -e go ]; do sleep 0.1; done')
await test -e attempt1
vp kill -s STOP --request-id hold-sh010 --job "$job"
vp kill -s KILL --job "$job"
vp wait "$job" || true
next=$(vp resume "$job")
await test -e attempt2
trigger vp kill -s STOP --request-id hold-sh010 --job "$job" || true
touch go
try job 15 vp wait "$next"
expect 0 ""
