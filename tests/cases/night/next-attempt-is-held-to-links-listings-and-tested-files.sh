# Each shot depends on one thing that only its submitting machine and machine 2 have as it should be, and uses it only on the first,
# which is then lost. Every shot finishes its other frame on machine 2. Control: the scripts are lost on another machine.
plan='--cores 8 --tag 4=first' machines 5
for n in 1 2 3 4 5; do
	on $n sh -ec 'mount -t tmpfs tmpfs /opt; cd /opt; mkdir old current list bin
		echo old >old/file; echo current >current/file; ln -s $1 link; : >list/$1; echo $1 >tested; : >$1-only
		printf "#!/bin/sh\necho old\n" >bin/tool; printf "#!/bin/sh\necho current\n" >$1/tool; chmod +x */tool' sh \
		"$([ $n = 4 ] || [ $n = 2 ] && echo current || echo old)"
done
sleep 2
uses=('cat /opt/link/file' 'readlink /opt/link' 'ls /opt/list' '[ $(stat -c %s /opt/tested) = 8 ] && echo current'
	'[ -e /opt/current-only ] && echo current' '[ -e /opt/old-only ] || echo current' 'PATH=/opt/current:/opt/bin tool')
cat >shot.sh <<'END'
need -t first -o $1/frame.1 bash -c "{ $3; } >$1/frame.1; :"
[ $VP_ATTEMPT != 1 ] || { migrate $2; : >$1/halfway; sleep 1000; }
for f in 2 3 4 5; do need -o $1/frame.$f bash -c "{ $3; } >$1/frame.$f; sleep 0.2; :" & done; wait
END
on 1 vp balance off >/dev/null
lost=$(either 4 5)
for shot in "${!uses[@]}"; do
	mkdir "$shot"
	job[shot]=$(on 4 vp run --detach --retry 2 shot.sh "$shot" "$lost" "${uses[shot]}")
done
for shot in "${!uses[@]}"; do await test -e "$shot/halfway"; done
on "$lost" vp cluster kill "$lost"
for shot in "${!uses[@]}"; do
	try "shot$shot" 60 on 1 sh -c "vp wait ${job[shot]} && cat $shot/frame.*"
	expect 0 "current current current current current"
done
