# The counts that `vp jobs` has told of a running job outlast an orderly stop of all the daemons, as for an upgrade.
# In the control the frames had ended long before.
cluster 3
job=$(vp run --detach -c 'need sleep 1000 & sleep 1; for f in 1 2 3 4 5; do need true; done; need false; wait')
counts() { vp jobs --json "$job" | jq -c '.[0] | {done, failed}'; }
is_counted() { [ "$(counts)" = '{"done":5,"failed":1}' ]; }
await is_counted
sleep "$(either 1 12)"

vp cluster stop 1 2 3
have_gone() { ! pgrep -x vpd >/dev/null; }
await have_gone
vp cluster up >/dev/null

try wait 20 vp wait "$job"
counts | jq -e '.done == 5 and .failed >= 1' >/dev/null || fail "5 were done and 1 had failed, but vp jobs now says $(counts)"
