# On a healthy farm where jobs keep beginning, `vp usage` on a workstation 40 ms away exits with 0. Control: the jobs have all ended.
plan='--cores 16' machines 3
workstation
far_away 40
submit() { until [ -e stop ]; do on 1 vp run --detach -o /dev/null -c 'need true; need sleep 5'; sleep 0.1; done; }
for round in 1 2 3; do
	rm -f stop
	start jobs submit
	if control; then sleep 1; touch stop; sleep 8; fi
	start usage on 9 vp usage --since "$(date +%s)"
	sleep 2
	touch stop
	finish jobs 10
	finish usage 30
	[ "$status" = 0 ] || fail "in round $round, vp usage gave $status: $(head -n 1 usage.err)"
done
