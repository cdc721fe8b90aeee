# A shot reads a plug-in only on the machine where it was submitted, which is then lost. All the others have an outdated one.
# It does not succeed with frames of two versions. Control: the script is lost on another machine.
plan='--cores 2 --tag 4=first' machines 5
for n in 1 2 3 4 5; do
	on $n sh -c "mount -t tmpfs tmpfs /opt; echo $([ $n = 4 ] && echo current || echo old) >/opt/plug-in"
done
sleep 2
cat >shot.sh <<'END'
need -t first -o frame.1 cp /opt/plug-in frame.1
[ $VP_ATTEMPT != 1 ] || { migrate $1; : >halfway; sleep 1000; }
need -o frame.2 cp /opt/plug-in frame.2
END
lost=$(either 4 5)
job=$(on 4 vp run --detach --retry 2 shot.sh "$lost")
await test -e halfway
on "$lost" vp cluster kill "$lost"
try shot 40 on 1 sh -c "vp wait $job && cat frame.*"
expect_or_failure "current current" 'a machine was passed over'
