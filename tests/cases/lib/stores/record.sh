# shellcheck shell=bash
# Fills a farm of three nodes with one of everything that is stored, stops it, and leaves its store in /mnt/recorded.
# README.md says how to run this.
cluster 3
vp count licence 7 >/dev/null
vp balance off --rate 120 >/dev/null
vp cluster revoke nobody >/dev/null
vp run --name failed -c 'exit 7' || [ $? = 7 ]
vp run --name killed -c 'kill $$' || [ $? = 143 ]
vp wait "$(vp run --detach --name frames -c 'need true; need true; need sh -c "exit 3"; true')"
# shellcheck disable=SC2016
SHOT=sh010 vp run --detach --retry 2 --grace 5 --need 'render: -c 1' --name retried --output /mnt/retried.log \
	-c 'echo "attempt $VP_ATTEMPT of $SHOT"; [ $VP_ATTEMPT != 1 ] || sleep 1000' >/dev/null
vp run --detach --name unfinished -c 'sleep 1000' >/dev/null
vp run --detach --name orphans -c 'sleep 1000 &' >/dev/null
await grep -q attempt retried.log

if vp status --help >/dev/null 2>&1; then # From release 0.4.0 on.
	vp tag --expect cloud >/dev/null
	vp tag 2 +big >/dev/null
	# shellcheck disable=SC2016
	printf '#!/bin/sh\nread -r scene; echo "$scene"\n' >queued.sh
	echo sh020 | vp run --detach --after-any unfinished --allow-loss --overlap --retry 1 --input - --name queued \
		--output /mnt/queued.log queued.sh >/dev/null
	vp run --detach --name shot need --each 1-4 --name beauty --hold -o 'out/{}' sh -c '[ {} != 3 ] && echo {} >out/{}' >/dev/null
	await eval 'vp status --json shot | jq -e ".[0] | .held == 1 and .done == 3" >/dev/null'
	vp skip shot beauty.3
	vp wait shot
	vp wait "$(vp resume shot --redo beauty.2)"
fi

sleep 5 # Orphans, and the counts of a job's frames, are stored late.
mkdir /mnt/recorded
store get --prefix /vproc/ -w json | jq -r '.kvs[] | "\(.key | @base64d) \(.value // "")"' >/mnt/recorded/store.txt
cp "$VP_CLUSTER"/private/node-?.toml /mnt/recorded
[ ! -d "$VP_CLUSTER/history" ] || cp -r "$VP_CLUSTER/history" /mnt/recorded
