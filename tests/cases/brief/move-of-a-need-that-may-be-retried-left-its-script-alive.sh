# A frame is a script and its many children, under one `need`. The script is asked to move over a slow link, and the destination fails when
# the script has arrived and some children have not. Status 75 and 1 mean that the script is still at its source. Control: nothing fails.
vp cluster up --nodes 7 --cores 2 --tag 5,7=render >/dev/null
vp drain 7 >/dev/null
export VP_NODE=1
start job vp run --place here -c 'need -t render vsh -c "for k in \$(seq 30); do sleep 1000 & done; echo \$VPID; wait" & wait $!; echo "$WAIT_REASON"'
await said job .
script=$(head -n 1 job.out)
vp undrain 7 >/dev/null
vp cluster degrade 7 --delay 25
start move vp migrate "$script" 7
is_on() { vp ps --pid "$script" --json | jq -e ".[0] | .node == $1 and .state != \"zombie\"" >/dev/null; }
await is_on 7
trigger vp cluster kill 7 >/dev/null
finish move 60
[ "$status" = 0 ] || is_on 5 || fail "$seen; but the script had left node 5, and its parent saw '$(tail -n 1 job.out)'"
