# A `vp run --detach --output FILE` that is refused starts nothing, and leaves the last run's log as it was.
# The control is refused for a mistake that `vp` sees by itself.
cluster 2
echo "last night" >shot.log
try job 10 vp run --detach --output shot.log "$(either --account=nope --priority=999)" -c 'echo tonight'
[[ $status = [12] ]] || fail "set-up: $seen"
[ "$(cat shot.log)" = "last night" ] || fail "the log was emptied, though the $seen"
