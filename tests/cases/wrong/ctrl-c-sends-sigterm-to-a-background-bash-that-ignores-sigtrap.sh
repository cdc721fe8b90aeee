# A bash that was started with `&` gets SIGTERM at Ctrl-C, also if it ignores SIGTRAP. Control: it ignores SIGHUP instead.
cluster 1
cat >frame <<END
trap '' $(either TRAP HUP)
trap 'echo ended; exit' TERM
echo ready
while :; do sleep 0.1; done
END
start job vp run --grace 10 -c 'bash frame & wait'
await said job ready
signal INT job
finish job 30
said job ended || fail "$seen"
