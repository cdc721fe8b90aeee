# Under `vp run shot 2>&1 | tee log` the shot closes both streams, and then its node fails. The user still hears why the job ended:
# in the log, or where the calling shell puts its own errors. Control: the shot keeps the streams.
cluster 5
set -- $(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
echo "migrate $1; $(either 'exec >/dev/null 2>&1' ': >ended'); sleep 100" >shot
start job env VP_NODE="$2" bash -o pipefail -c 'vp run --place here shot 2>&1 | { cat; : >ended; }'
await test -e ended
vp cluster kill "$1"
finish job 30
[ "$status" = 137 ] && grep -q 'killed by node failure' job.out job.err || fail "$seen"
