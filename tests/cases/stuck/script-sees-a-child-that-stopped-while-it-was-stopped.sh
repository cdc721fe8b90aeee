# A script with job control is stopped, and so is its child. Only the script is continued, and its `wait` returns.
# Control: only the child is stopped.
cluster 2
start job vp run -c 'set -m; sleep 1000 & echo $$ $!; wait $!; echo $?; kill -KILL $!'
await said job .
read -r script child <job.out
trigger vp kill -s STOP "$script"
vp kill -s STOP "$child"
trigger vp kill -s CONT "$script"
finish job 10
expect 0 "$script $child 147"
