# A child on another node locks the script's lock file, and ends. The node that opened the file then dies, and the
# script, which still counts on the lock, ends soon after. The job does not exit 0.
cluster 6
home=$(vp nodes --json | jq '[.[] | select(.role != "coordinator" and .node > 2).node] | first')
start job env VP_NODE=1 vp run --place here -c 'migrate "$1" && exec 9>>lock && migrate 1 && (migrate 2; flock 9) || exit
	echo held; until [ -e go ]; do sleep 0.05; done' vsh "$home"
await said job held
trigger vp cluster kill "$home"
touch go
finish job 30
[ "$status" = "$(either 1 0)" ] || fail "$seen"
