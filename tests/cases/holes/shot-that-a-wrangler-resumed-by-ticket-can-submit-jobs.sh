# An artist's tickets were revoked once, long ago. Her shot, which submits a job of its own at its end, fails, and a wrangler resumes it
# from a workstation. Nobody has revoked his ticket, so the shot can submit that job. Control: he resumes it on a machine of the farm.
machines 3
machine 9
on 1 vp cluster revoke 61102 >/dev/null
on 1 vp cluster ticket /mnt/wranglers >/dev/null
job=$(on 1 victim vp run --detach --output log -c '[ -e mended ] && vp run -c "echo published"')
! on 1 vp wait "$job" || fail "set-up: it was to fail"
touch mended
if control; then on 1 vp resume "$job"; else on 9 env VP_TICKET=/mnt/wranglers vp resume "$job"; fi
try job 30 on 1 vp wait "$job"
[ "$status: $(cat log)" = '0: published' ] || fail "status $status: $(cat log)"
