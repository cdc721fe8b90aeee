# `vp jobs` blames a job's limit only if raising it would help. Control: the job has no limit.
vp cluster up --nodes 1 --cores 1 >/dev/null
start holder vp run -c 'need sh -c "echo holds; sleep 600"'
await said holder holds
job=$(vp run --detach -c 'need true')
trigger vp limit "$job" --cores 2 >/dev/null
is_queued() { vp jobs "$job" --json | tee row.out | jq -e '.[0].queued == 1' >/dev/null; }
await is_queued
reason=$(jq -r '.[0].waiting_for' row.out)
[[ $reason != *limit* ]] || fail "a need of 1 core on a full farm waits for: $reason"

vp limit "$job" --cores 0 >/dev/null
is_queued
reason=$(jq -r '.[0].waiting_for' row.out)
[[ $reason = *'limit of 0 cores'* ]] || fail "under a limit of 0 cores it waits for: $reason"
