# A `vp run --detach --output FILE` on a machine that takes no work is refused, since it is given a file of that machine's own.
# It leaves the last run's log as it was. The control is refused for its account.
vp() {
	command vp "$@" || return
	[ "${2:-}" != plan ] || grep -rlE '^node *= *4$' /run/farm | xargs sed -i '1i takes_work = false'
}
machines 4
on 4 touch /run/scene
echo "last night" >shot.log
try job 20 on 4 env VP_NODE=4 vp run --detach --output shot.log "$(either --priority=0 --account=nope)" cat /run/scene
[ "$status" = 1 ] || fail "set-up: $seen"
[ "$(cat shot.log)" = "last night" ] || fail "the log was emptied, though the $seen"
