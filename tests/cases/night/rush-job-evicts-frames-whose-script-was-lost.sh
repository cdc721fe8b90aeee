# A shot's frames have --evict, and fill the farm. Its script's node fails, and the frames elsewhere run on. A rush job must still evict
# one, and not wait for hours until it is finished. Control: another node fails.
vp cluster up --nodes 4 --cores 1 >/dev/null
job=$(vp run --detach --retry 2 -c 'for f in 1 2 3 4; do need --retry 2 --evict TERM:1 -o $f /bin/sleep 600 & done; wait')
are_running() { [ "$(vp frames "$job" --state running --json | jq length)" = "$1" ]; }
await are_running 4
node=$(vp ps --pid "$job" --json | jq '.[0].node')
vp cluster kill "$(either "$node" $((node % 4 + 1)))"
await are_running 3
try rush 25 vp run --priority 50 -c 'need echo rushed'
expect 0 rushed
