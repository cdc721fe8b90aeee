# `vp kill` and `vp wait` follow a detached job to its latest attempt for as long as that runs, also if its user has
# finished a few hundred other jobs meanwhile, each with a studio's environment. The control finishes only ten.
cluster 4
export VP_NODE=1
job=$(vp run --detach --retry 1 -c '[ "$VP_ATTEMPT" != 1 ] || migrate 4; : >"attempt$VP_ATTEMPT"; sleep 600')
await test -e attempt1
vp cluster kill 4
await test -e attempt2
context=$(head -c 90000 /dev/urandom | base64 -w0)
for _ in $(seq "$(either 220 10)"); do
	CONTEXT=$context vp run --detach --retry 1 --output /dev/null -c : >/dev/null
done
sleep 3
try kill 10 vp kill --job "$job"
[ "$status" = 0 ] || fail "$seen; still running: $(vp ps --json | jq -c 'map(.command)')"
try job 10 vp wait "$job"
expect 143 ""
