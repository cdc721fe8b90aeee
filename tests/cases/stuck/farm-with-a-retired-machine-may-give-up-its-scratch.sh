# A farm of three machines once had a fourth. Its file server for `scratch` is given up, so the operator stops every daemon, takes that setting out
# starts them again, and runs `vp cluster mark`. No machine has one, so all take work, and a job runs. Control: the fourth machine is still there, and is treated likewise.
machines 4
for n in 4 3 2 1; do
	on "$n" vp cluster kill "$n"
	sed -i '/^scratch/d; /^shared/d' "/run/farm/198.18.0.$n/private/node-$n.toml"
done
left=$(either 3 4)
for n in $(seq "$left"); do start "up$n" on "$n" vp cluster restart "$n"; done
await all_up "$left"
await mark 1
runs() { [ "$(on 1 timeout 5 vp run -c 'echo rendered' 2>job.err)" = rendered ]; }
within 25 runs || fail "no job ran for 25 s: $(cat job.err; on 1 vp nodes | tail -n 3)"
