# A cluster was planned for one machine, and so has that machine's /tmp. A second joins with a copy of its settings. A job still has one
# /tmp, and `vp nodes` says what to do. Control: the two were planned together.
machines 2
for n in 1 2; do
	trigger sed -i '/^scratch/d; 1i single_machine = true' "/run/farm/198.18.0.$n/private/node-$n.toml"
	trigger on $n vp cluster restart $n >/dev/null
	await all_up 2
done
on 1 vp run --place here -c 'touch /tmp/$1' shot kept
try job 20 on 1 vp run --place random -c 'for f in $(seq 12); do { [ -e /tmp/$1 ] && echo; } & done | wc -l' shot kept
expect 0 12
trigger await eval 'on 1 vp nodes | grep -q single_machine'
