# A job that waits for another is counted as queued, and not as running. In the control it waits for none.
cluster 1
vp run --detach --name sim sleep 600 >/dev/null
after=()
control || after=(--after sim)
vp run --detach "${after[@]}" sleep 600 >/dev/null
running=$(vp metrics | sed -n 's/^vproc_\(jobs{state="running"\|user_jobs{.*\)} //p' | xargs)
[ "$running" = "$(either '1 1' '2 2')" ] || fail "the farm's and the user's running jobs are $running"
