# A workstation runs `vp events` with a ticket. Once `vp cluster revoke` has returned, that client learns nothing more of the farm.
# Control: it connects only after the revocation.
cluster 2
victim vp cluster ticket ticket
watch() { start watcher env VP_CLUSTER=/none VP_TICKET=ticket victim vp events --json; }
heard() { vp run -c 'exit 41' || true; said watcher '"status":41'; }
trigger watch
trigger await heard
vp cluster revoke 61102 >/dev/null
control && watch
vp run -c 'exit 42' || true
! within 3 said watcher '"status":42' || fail "with a revoked ticket: $(tail -n 1 watcher.out)"
