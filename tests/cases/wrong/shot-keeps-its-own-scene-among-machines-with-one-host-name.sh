# The machines were cloned from one image, and have one host name. Each has a `machine` of its own in its settings, as the guide asks.
# A shot is given a scene on one machine's own disk, fails, and is resumed. It renders that scene, and not another machine's file of that name.
# Nor does `vp logs` take another machine's file for a shot's log. Control: the host names differ.
eval "plain_$(declare -f machine)"
machine() {
	plain_machine "$1"
	trigger on "$1" hostname render
}
machines_with_disks 4
for n in 1 2 3 4; do on $n sh -c "echo scene$n >ssd/scene"; done
job=$(on 4 vp run --detach --retry 0 --output /mnt/log -c '[ $VP_ATTEMPT != 1 ] && cat "$1" >picture' shot /mnt/ssd/scene)
on 1 vp wait "$job" || true
try wait 15 on 1 sh -c "next=\$(vp resume $job) && vp wait \$next && cat picture"
expect_or_failure scene4 'own|host name'
on 1 sh -c 'echo other >ssd/log'
job=$(on 4 vp run --detach --output /mnt/ssd/log -c 'echo own')
on 4 vp wait "$job"
try logs 10 on 4 vp logs "$job"
expect 0 own
try logs 10 on 1 vp logs "$job"
expect 1 ''
