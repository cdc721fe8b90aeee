# Under `vp run --retry 1 shot >report`, a `need -o` has `--log /dev/stderr`, so only the script writes to the report. The script's
# node then fails. The report has each of its lines once. The control loses no node.
cluster 5
export VP_NODE=1
cat >shot <<'END'
[ "$VP_ATTEMPT" != 1 ] || migrate 5
echo head
need --log /dev/stderr -o picture sh -c 'echo chatter; : >picture'
whereami >rendered
until [ -e go ]; do sleep 0.1; done
echo foot
END
start job sh -c 'exec vp run --retry 1 shot >report'
await test -s rendered
trigger vp cluster kill "$(cat rendered)"
touch go
finish job 30
[ "$status: $(paste -sd' ' report)" = '0: head foot' ] || fail "status $status, and the report has '$(paste -sd' ' report)'"
