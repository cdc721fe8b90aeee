# A script prints while its client is stopped, and is then sent SIGTERM. Its end waits for that output.
# `vp migrate` says `gone` only of a process that has ended: one that `vp ps` no longer lists as alive.
cluster 3
start job vp run --place here -c 'echo $$; until [ -e go ]; do :; done; echo last; while :; do :; done'
await said job .
script=$(cat job.out)
trigger signal STOP job
touch go
sleep 1
vp kill -s TERM "$script"
sleep 1
echo "$script 2" >wish
try move 5 sh -c 'exec vp migrate - <wish'
state=$(vp ps --json --pid "$script" | jq -r '.[].state')
signal CONT job
[[ $output != *gone || $state =~ ^(zombie|)$ ]] || fail "vp migrate said '$output', and then vp ps listed the process as $state"
finish job 20
expect 143 "$script last"
finish move 20
[[ $output =~ ^$script\ 2\ (ok|gone|refused|retry)$ ]] || fail "$seen"
