# As job-that-no-node-takes-leaves-its-output-file-alone, but the job's directory is that machine's own, which shows only as the job is sent off.
# The control is refused for its account.
vp() {
	command vp "$@" || return
	[ "${2:-}" != plan ] || grep -rlE '^node *= *4$' /run/farm | xargs sed -i '1i takes_work = false'
}
machines 4
on 4 mkdir /run/shot
echo "last night" >shot.log
try job 20 on 4 env -C /run/shot VP_NODE=4 vp run --detach --output /mnt/shot.log "$(either --priority=0 --account=nope)" true
[ "$status" = 1 ] || fail "set-up: $seen"
[ "$(cat shot.log)" = "last night" ] || fail "the log was emptied, though the $seen"
