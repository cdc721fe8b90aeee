# Machine 8 has TCP only with machine 7, that only with 8 and 6, and that only with 7 and 5. Heartbeats pass. A path works, so the frame on 8 lives and answers.
# Control: 6 and 7 have TCP with all, so one relay is enough.
machines 8
start job on 1 vp run --place here -c '{ migrate 8; echo ready; trap "exit 0" USR1; while :; do sleep 0.1; done; } & until [ -e go ]; do sleep 0.1; done; kill -s USR1 $!; wait $!; echo $WAIT_REASON'
await said job ready
cut_tcp() { drop ip saddr 198.18.0.$1 ip daddr 198.18.0.$2 ip protocol tcp; drop ip saddr 198.18.0.$2 ip daddr 198.18.0.$1 ip protocol tcp; }
for n in 1 2 3 4 5 6; do cut_tcp 8 $n; done
for n in 1 2 3 4 5; do trigger cut_tcp 7 $n; done
for n in 1 2 3 4; do trigger cut_tcp 6 $n; done
touch go
finish job 25
expect 0 "ready exited"
