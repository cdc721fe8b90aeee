# A job is given a file to patch as its stdin, with `<>`, and its node fails once it has written. The next attempt writes at the same place,
# and the rest of the file stays. Control: the node does not fail.
cluster 4
seq 3 >list
start job sh -c 'exec "$@" <>list' sh vp run --retry 1 -c 'echo x >&0; [ $VP_ATTEMPT != 1 ] || { whereami >node; until [ -e go ]; do sleep 0.1; done; }'
await test -s node
if control; then touch go; else vp cluster kill "$(cat node)"; fi
finish job 15
[[ $status = 0 && $(paste -sd' ' list) = 'x 2 3' ]] || fail "the file has '$(paste -sd' ' list)', and $seen"
