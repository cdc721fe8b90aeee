# A script is stopped, then its whole job is, and the job is continued. The script's `wait` gives the child's real status.
cluster 2
start job vp run -c 'set -m; (until [ -e over ]; do sleep 0.05; done) & echo $$; wait $!; echo $?'
await said job .
script=$(cat job.out)
trigger vp kill -s STOP "$script"
vp kill -s STOP --job "$script"
vp kill -s CONT --job "$script"
touch over
finish job 20
expect 0 "$script 0"
