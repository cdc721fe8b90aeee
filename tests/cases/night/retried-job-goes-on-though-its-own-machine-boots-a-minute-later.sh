# A shot with --detach --retry was given a scene on one machine's own disk. After a power cut, that machine takes 70 s longer to boot
# than the others. The shot then goes on by itself. Control: it takes 5 s longer.
# Time limit: 150 s
machines_with_disks 4
on 4 sh -c 'echo scene >ssd/scene'
job=$(on 4 vp run --detach --retry 2 --output log -c '[ "$VP_ATTEMPT" != 1 ] || { touch begun; sleep 1000; }; cat "$1"' shot /mnt/ssd/scene)
await test -e begun
for n in 4 1 2 3; do on $n vp cluster down --keep; done
for n in 1 2 3; do start "up$n" on $n vp cluster up; done
await all_up 3
sleep "$(either 70 5)"
on 4 vp cluster up
try end 20 on 1 vp wait "$job"
[ "$status: $(cat log)" = "0: scene" ] || fail "vp wait gave $status: $(grep -m 1 'run again' end.err)"
