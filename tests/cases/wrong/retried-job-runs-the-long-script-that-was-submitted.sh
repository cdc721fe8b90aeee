# A script of 2.7 MB that compresses badly is submitted with `--detach --retry`, under a default need too, and then
# written over. The attempt that follows a node's failure runs what was submitted. The control loses no node.
vp cluster up --nodes 5 --cores 2 >/dev/null
export VP_NODE=1
for needs in 'other: -c 1' 'job.sh: -c 1'; do
	rm -f began go
	{
		echo '[ "$VP_ATTEMPT" != 1 ] || migrate "$1"; whereami >began; until [ -e go ]; do sleep 0.1; done; echo submitted'
		head -c 2000000 /dev/urandom | base64 | sed 's/^/#/'
	} >job.sh
	node=$((${node:-3} + 1))
	job=$(vp run --detach --retry 1 --need "$needs" --output log job.sh $node)
	echo 'echo another' >job.sh
	within 20 test -s began || fail "with --need '$needs', the first attempt's log says '$(cat log)'"
	trigger vp cluster kill "$(cat began)"
	touch go
	try job 40 vp wait "$job"
	output=$(cat log) seen="with --need '$needs', the job gave status $status, and its log says '$output'"
	expect 0 submitted
done
