# Shots read a plug-in only on the machine where they were submitted, which is then lost. Most of the others have an outdated one.
# Every shot is finished where it is current. Control: the scripts are lost on another machine.
plan='--cores 2 --tag 4=first' machines 6
for n in 1 2 3 4 5 6; do
	on $n mount -t tmpfs tmpfs /opt
	printf '#!/bin/sh\nsleep 0.2; echo %s >$1\n' "$([ $n != 4 ] && [ $n != 2 ] && echo old || echo current)" | on $n install /dev/stdin /opt/render
done
printf '#!/bin/bash\n. /opt/render\nexit\n' | install /dev/stdin wrapper
sleep 3
cat >shot.sh <<'END'
for f in 1 2; do need -t first -o $1/frame.$f ./wrapper $1/frame.$f & done; wait
[ $VP_ATTEMPT != 1 ] || { migrate $2; : >$1/halfway; sleep 1000; }
for f in 3 4; do need -o $1/frame.$f ./wrapper $1/frame.$f & done; wait
END
on 1 vp balance off >/dev/null
lost=$(either 4 5)
for shot in {1..8}; do
	mkdir $shot
	job[shot]=$(on 4 vp run --detach --retry 2 shot.sh $shot "$lost")
done
await ls {1..8}/halfway &>/dev/null
on "$lost" vp cluster kill "$lost"
for shot in {1..8}; do
	try "shot$shot" 30 on 1 sh -c "vp wait ${job[shot]} && cat $shot/frame.*"
	expect 0 "current current current current"
done
