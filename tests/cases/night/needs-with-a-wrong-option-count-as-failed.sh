# As needs-that-make-no-output-count-as-failed, for a wrong option. The control's needs are too large.
cluster 3
cat >shot.sh <<END
for f in 1 2 3; do
	need --name f\$f $(either '-m 12Q' '-c 9999') touch \$f.exr >\$f.log 2>&1 &
	frames="\$frames \$!"
done
for frame in \$frames; do wait \$frame || echo failed; done
END
job=$(vp run --detach --output told shot.sh)
vp wait "$job" || true
[ "$(grep -c failed told)" = 3 ] || fail "set-up: the needs were not refused"

counts=$(vp jobs --json "$job" | jq -c '.[0] | {status, done, failed, exact, notices}')
try failures 20 vp failures --json "$job"
[[ $(jq .failed <<<"$counts") = 3 && $(jq length failures.out) = 3 ]] || fail "wait gave 3 failures, but vp jobs says $counts, and $seen"
