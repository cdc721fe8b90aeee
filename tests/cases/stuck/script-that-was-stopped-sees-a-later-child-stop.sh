# A script with job control is stopped and continued. Its `wait` still returns when a child stops later. Control: it is not stopped.
cluster 2
start job vp run -c 'set -m; echo $$; until [ -e go ]; do sleep 0.1; done; sleep 1000 & kill -STOP $!; wait $!; echo $?; kill -KILL $!'
await said job .
script=$(cat job.out)
trigger vp kill -s STOP "$script"
trigger vp kill -s CONT "$script"
touch go
finish job 20
expect 0 "$script 147"
