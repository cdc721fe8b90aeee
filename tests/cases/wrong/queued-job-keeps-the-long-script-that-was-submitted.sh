# A script of 20 KB is submitted with `--detach --retry` under a default need, and then written over. Its node fails while it is still
# queued. The next attempt runs what was submitted. The control's script is short.
vp cluster up --nodes 5 --cores 2 --tag 4=gpu --transient 4 >/dev/null
VP_NODE=4 vp run --detach -c 'exec need -c 2 -t gpu sh -c ": >busy; until [ -e go ]; do sleep 0.2; done"' >/dev/null
await test -e busy
{ echo 'echo submitted'; seq -f '# line %g' "$(either 2000 1)"; } >job.sh
job=$(VP_NODE=1 vp run --detach --retry 1 --need 'job.sh: -c 1 -t gpu' --output log job.sh)
echo 'echo another' >job.sh
await listed 'any(.state == "queued")'
node=$(vp ps --json | jq '.[] | select(.state == "queued").node')
[ "$node" != 4 ] || fail "set-up: it is queued on the only node that could run it"
vp cluster kill "$node"
touch go
try wait 30 vp wait "$job"
[ "$status: $(cat log)" = '0: submitted' ] || fail "status $status, and the log says '$(cat log)'"
