# Ctrl-C and fatal signals end a held frame at once. A wrong option, or a need that no node could meet, is not held.
vp cluster up --nodes 1 --cores 2 >/dev/null
try shot 10 vp run -c 'need --hold -c 99 true; echo $?; need --hold --bad true; echo $?; need --hold true; echo $?'
expect 0 '1 2 0'
held() { vp ps --json | jq -e '.[] | select(.state == "held") | .pid'; }
start shot vp run -c 'need --hold false & wait $!; echo $?; need --hold false & need --hold false'
await held >pid
vp kill "$(cat pid)"
await said shot 143
await listed 'map(select(.state == "held")) | length == 2'
signal INT shot
finish shot 10
expect 130 143
