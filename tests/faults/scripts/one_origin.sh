# GROUPS groups of SIZE workers, all forked on node ORIGIN by parents who then go to live on other nodes.
# usage: one_origin.sh ORIGIN GROUPS SIZE
origin=$1 groups=$2 size=$3 home=$(whereami)

lead() {
	set +m
	migrate "$origin"
	k=0
	while [ $((k += 1)) -le "$size" ]; do sleep 86400 & done
	trap '' TERM
	migrate $((origin + 1 + group % 8))
	echo ready
	while child=; wait -n -p child; [ -n "$child" ]; do echo "$child $WAIT_REASON"; done
}

echo $$
migrate "$origin"
set -m
group=0
while [ $((group += 1)) -le "$groups" ]; do lead </dev/null & done
migrate "$home"
wait
