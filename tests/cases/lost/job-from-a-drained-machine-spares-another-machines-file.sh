# A job that is started on a machine whose node is drained uses that machine's /tmp, or is refused. It never takes another machine's for it.
machines 4
for n in 1 2 3 4; do on $n sh -c "echo scene of $n >/tmp/scene; echo picture of $n >/tmp/picture"; done
echo scene of the farm >scratch/tmp/scene
trigger on 4 vp drain 4
try job 20 on 4 vp run -c 'cp /tmp/scene /tmp/picture'
for n in 1 2 3; do
	[ "$(on $n cat /tmp/picture)" = "picture of $n" ] || fail "machine $n's picture was overwritten; $seen"
done
[ "$status" != 0 ] || [ "$(on 4 cat /tmp/picture)" = "scene of 4" ] || fail "no picture was made; $seen"
