# Under `vp run --retry 1 shot >report`, a `need -o` appends to ${LOG:-/dev/stdout}. The script's node then fails, and the next
# attempt skips the frame. The frame's line must be in the report. The control loses no node.
cluster 5
export VP_NODE=1
cat >shot <<'END'
[ "$VP_ATTEMPT" != 1 ] || migrate 5
need -o picture sh -c 'echo frame; : >picture' >>"${LOG:-/dev/stdout}"
whereami >rendered
until [ -e go ]; do sleep 0.1; done
END
start job sh -c 'exec vp run --retry 1 shot >report'
await test -s rendered
trigger vp cluster kill "$(cat rendered)"
touch go
finish job 30
[ "$status: $(cat report)" = '0: frame' ] || fail "status $status, and the report has '$(cat report)'"
