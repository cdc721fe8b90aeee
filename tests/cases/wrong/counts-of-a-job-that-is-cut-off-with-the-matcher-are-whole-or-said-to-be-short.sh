# A script's machine is cut off together with one coordinator's, each in turn. If that has the matcher, the script runs ten more needs before its lease ends.
# The job's record counts those that its client saw, or says that its counts may be short. Control: nothing is cut.
plan='--cores 4 --tag 5=here' machines 6
for seat in 3 2 1; do
	rm -f go
	start shot on 5 vp run --place here -c 'echo ready; until [ -e go ]; do sleep 0.05; done; for k in $(seq 10); do need -t here echo done; done'
	await said shot ready
	trigger drop iifname "{ port5, port$seat }" oifname != "{ port5, port$seat }"
	trigger drop iifname != "{ port5, port$seat }" oifname "{ port5, port$seat }"
	touch go
	await eval 'on 4 vp jobs --json | jq -e "all(.state == \"finished\")" >/dev/null'
	heal
	finish shot 30
	seen_done=$(grep -c 'done' shot.out || true)
	record() { on 4 vp jobs --json | jq -c 'max_by(.started) | {status, done, exact}'; }
	is_true() { record | jq -e ".done >= $seen_done or .exact == false" >/dev/null; }
	within 12 is_true || fail "the client saw $seen_done needs done, and the record is $(record)"
	await all_up 6
	await are_seated
done
