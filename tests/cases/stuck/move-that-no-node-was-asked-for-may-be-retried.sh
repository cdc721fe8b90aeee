# `vp migrate -` has lost its node, and the others stall. A move that is asked for 6 s later has 12 s of its own, and since no node
# ever had it, the word for it is "retry". Control: the others go on before that time is up.
cluster 5
vp balance off >/dev/null
start job env VP_NODE=2 vp run --place here -c 'echo $$; sleep 1000'
await said job '[0-9]'
pid=$(head -n 1 job.out)

mkfifo asked
exec 7<>asked
start mover sh -c 'VP_NODE=5 exec vp migrate - <asked 7>&-'
echo "$pid 3" >&7
await said mover ok

daemon() { pgrep -f "vpd --config node-$1.toml"; }
others=$(daemon '[1-4]')
kill -STOP $others
kill -KILL "$(daemon 5)"
sleep 6
asked=$EPOCHREALTIME
echo "$pid 2" >&7
exec 7>&-
if control; then kill -CONT $others; fi
finish mover 30
waited=$(((${EPOCHREALTIME/./} - ${asked/./}) / 1000))
kill -CONT $others
expect 0 "$pid 3 ok $pid 2 $(either retry ok)"
control || ((waited >= 12000)) || fail "vp migrate gave up after $waited ms"
