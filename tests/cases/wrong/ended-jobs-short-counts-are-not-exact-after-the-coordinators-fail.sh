# A job ends with two failed frames, and just then the three coordinators lose power, while a worker that ran its third frame lives on.
# After their restart `vp jobs` gives the true counts, or does not call them exact. Control: the worker loses power too.
vp cluster up --nodes 4 --cores 2 --tag 1=n1 --tag 2=n2 --tag 3=n3 --tag 4=n4 >/dev/null
for round in 1 2 3; do
	coordinators=$(vp nodes --json | jq -r 'map(select(.role == "coordinator").node) | join(",")')
	worker=$(vp nodes --json | jq 'map(select(.role == "worker").node) | first')
	first=${coordinators%%,*}
	VP_NODE=$first vp run --place here -c "need -t n$first false; need -t n$first false; need -t n$worker sleep 0.5"
	vp cluster kill "$(either "$coordinators" 1-4)"
	vp cluster up >/dev/null
	sleep 6
	counts=$(vp jobs --json | jq -c 'last | [.status, .done, .failed, .exact]')
	[[ $counts = '[0,1,2,true]' || $counts = *false* ]] || fail "two frames failed, and [status, done, failed, exact] is $counts"
done
