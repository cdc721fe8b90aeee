# A small farm has three heads that take no work, and had two workers. One is retired, and `scratch` is made anew while the other is stopped.
# That one starts again, and takes work once the operator has marked the new folder. Control: `scratch` stays as it was.
are_seated() { true; } # Workers keep the coordinators' seats.
plan='--no-work 1-3' machines 5
is_down() { on 1 vp nodes --json | jq -e ".[] | select(.node == $1) | .state == \"down\"" >/dev/null; }
for n in 5 4; do
	on "$n" vp cluster stop "$n"
	await is_down "$n"
done
trigger mv scratch old-scratch
install -dm1777 scratch
start up on 4 vp cluster up
await all_up 4
await mark 4
runs() { [ "$(on 4 timeout 5 vp run -c 'echo rendered' 2>job.err)" = rendered ]; }
within 12 runs || fail "no job ran for 12 s: $(cat job.err; on 1 vp nodes --json | jq -r '.[3].why')"
