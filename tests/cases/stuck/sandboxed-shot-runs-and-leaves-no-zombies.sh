# A script in a PID namespace of its own runs its frames and gets their statuses. They leave no zombies on the machine.
# Control: plain Linux.
trigger cluster 3
cat >shot <<'END'
for n in 1 2 3; do sh -c "for i in \$(seq 20); do /bin/true; done; exit $n" & frames="$frames $!"; done
for frame in $frames; do wait $frame; echo $?; done
python3 -c 'import os, threading; print(len(os.sched_getaffinity(threading.get_native_id())) > 0)'
echo done
until [ -e seen ]; do sleep 0.1; done
END
start job $(either 'vp run' env) unshare --pid --fork dash shot
await said job done
zombies=$(ps -eo stat=,comm= | grep -c '^Z.* true' || true)
touch seen
finish job 20
expect 0 '1 2 3 True done'
((zombies == 0)) || fail "$zombies zombies were left"
