# Under `vp run --retry 1 shot >report`, a `need -o` has `--log /dev/stdout`. The next attempt skips the frame, whose line must
# stay in the report. The control loses no node.
cluster 5
export VP_NODE=1
cat >shot <<'END'
[ "$VP_ATTEMPT" != 1 ] || migrate 5
need --log /dev/stdout -o picture sh -c 'echo frame; : >picture'
whereami >rendered
until [ -e go ]; do sleep 0.1; done
END
start job sh -c 'exec vp run --retry 1 shot >report'
await test -s rendered
trigger vp cluster kill "$(cat rendered)"
touch go
finish job 30
[ "$status: $(cat report)" = '0: frame' ] || fail "status $status, and the report has '$(cat report)'"
