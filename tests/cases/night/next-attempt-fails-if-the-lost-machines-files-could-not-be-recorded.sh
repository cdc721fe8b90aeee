# A farm has no scratch folder, and a job's directory is read-only, so nothing can be kept for it. It still runs. Then its submitting
# machine is lost, and nobody can tell which plug-in it has read. Its next attempt fails, and says so. Control: another machine is lost.
scratch='' machines 5
mkdir show
cat >show/shot.sh <<'END'
[ $VP_ATTEMPT != 1 ] || { cp /opt/plug-in /mnt/frame.1; migrate $1; : >/mnt/halfway; sleep 1000; }
cp /opt/plug-in /mnt/frame.2
END
for n in 1 2 3 4 5; do
	on $n sh -ec "mount -t tmpfs tmpfs /opt; echo $([ $n = 4 ] && echo current || echo old) >/opt/plug-in
		mount --bind -o ro $PWD/show $PWD/show"
done
sleep 2
lost=$(either 4 5)
job=$(on 4 sh -c "cd show && vp run --detach --output /mnt/shot.log --retry 2 shot.sh $lost")
await test -e /mnt/halfway
on "$lost" vp cluster kill "$lost"
try shot 40 on 1 sh -c "vp wait $job && cat /mnt/frame.*"
expect_or_failure "current current" 'could not be written'
