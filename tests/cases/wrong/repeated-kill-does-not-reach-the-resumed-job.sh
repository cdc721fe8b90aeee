# A job is killed and then resumed. A repeat of that kill under the same request ID delivers nothing a second time,
# so the resumed job finishes. The control leaves out the repeat.
cluster 3
job=$(vp run --detach --retry 1 -c ': >"attempt$VP_ATTEMPT"; until [ -e go ]; do sleep 0.1; done')
await test -e attempt1
vp kill --request-id stop-sh010 --job "$job"
vp wait "$job" || true
next=$(vp resume "$job")
await test -e attempt2
trigger vp kill --request-id stop-sh010 --job "$job" || true
touch go
try job 20 vp wait "$next"
expect 0 ""
