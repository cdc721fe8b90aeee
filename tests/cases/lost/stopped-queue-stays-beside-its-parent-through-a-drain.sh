# A shot is stopped while its frames wait for a licence, and its node is drained. Then a node other than the script's fails.
# No frame that never began is killed. Control: the shot is not stopped.
cat >shot <<'END'
for frame in $(seq 60); do need -r nuke=1 true & frames="$frames $!"; done
: >launched
lost=0
for frame in $frames; do wait $frame || lost=$((lost + 1)); done
echo "$lost lost"
END
vp cluster up --nodes 7 --cores 2 --tag 1=desk >/dev/null
vp count nuke 1 >/dev/null
export VP_NODE=1
start holder vp run -c 'need -t desk -r nuke=1 sh -c ": >held; until [ -e go ]; do sleep 0.1; done"'
await test -e held
job=$(VP_NODE=5 vp run --detach --place here -o log shot)
await test -e launched
trigger vp kill -STOP --job "$job"
vp drain 5 >/dev/null
are_together() { vp ps --job "$job" --json | jq -e '[.[].node] | unique | length == 1' >/dev/null; }
within 15 are_together || true
home=$(vp ps --pid "$job" --json | jq '.[0].node')
other=$(vp ps --job "$job" --json | jq "[.[].node | select(. != $home and . != 1)][0] // ([2, 3] - [$home])[0]")
vp cluster kill "$other" >/dev/null
vp kill -CONT --job "$job"
touch go
try job 30 vp wait "$job"
[ "$(cat log)" = '0 lost' ] || fail "the script is on node $home, node $other failed, and $(cat log)"
