# A detached job with --retry is given a file in /run of the artist's machine. Its node there crashes, and the machine's other
# node lives. The job is run again. Control: the same job in the foreground.
machines 4 2
on 4 sh -c 'echo scene >/run/scene'
cat >shot <<'END'
[ $VP_ATTEMPT != 1 ] || { whereami >node; sleep 1000; }
cat "$1" >seen
END
if control; then
	start job on 4 vp run --retry 1 shot /run/scene
else
	start job on 4 vp wait "$(on 4 vp run --detach --place here --retry 1 shot /run/scene)"
fi
await test -s node
on 4 vp cluster kill "$(cat node)" >/dev/null
finish job 30
[ "$status: $(cat seen)" = '0: scene' ] || fail "$seen: $(cat job.err)"
