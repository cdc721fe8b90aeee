# Each machine has its own name in /etc, a warm cache, and a folder that frames fill as they go. No machine is passed over for those, nor
# for a file that the operator lets differ. A frame that cannot leave a machine for any other file fails the job, and prints nothing.
plan='--cores 1 --tag 3=gpu --uncompared /opt/banner' machines 3
for n in 1 2 3; do
	on $n sh -ec "mount -t tmpfs tmpfs /opt; cd /opt; mkdir cache tiles; echo $n | tee cache/$n banner name >scene; mount --bind name /etc/hosts"
done
cat >frame <<'END'
cat /etc/hosts /opt/banner /opt/cache/* /opt/cache/1 >/dev/null 2>&1
[ -e /opt/tiles/1 ] || hostname >/opt/tiles/1
sleep 0.5; cat /opt/tiles/1
END
try job 30 on 1 vp run -c 'sh frame >/dev/null; for f in 1 2 3; do need sh frame & done | sort'
expect 0 'render1 render2 render3'
control && return
try job 30 on 1 vp run need -t gpu cat /opt/scene
expect 126 ''
grep -q 'has another /opt/scene' job.err || fail "$seen"
