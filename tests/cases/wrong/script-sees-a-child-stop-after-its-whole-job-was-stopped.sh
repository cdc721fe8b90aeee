# A job is stopped and continued. When its script's child then stops, the script's `wait` returns.
# Control: only the child is stopped.
cluster 2
start job vp run -c 'set -m; sleep 1000 & echo $$ $!; wait $!; echo $?; kill -KILL $!'
await said job .
read -r script child <job.out
trigger vp kill -s STOP --job "$script"
trigger vp kill -s CONT --job "$script"
vp kill -s STOP "$child"
finish job 10
expect 0 "$script $child 147"
