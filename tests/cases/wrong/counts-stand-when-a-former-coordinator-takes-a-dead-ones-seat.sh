# A coordinator is drained and opened again while a shot runs. Later, when all of the shot's frames on it have succeeded, another
# coordinator's daemon dies. The job's record still counts every frame as done, and none as failed. Control: nothing is drained.
vp cluster up --nodes 4 --cores 2 $(for n in {1..4}; do echo --tag $n=n$n; done) >/dev/null
seats() { vp nodes --json | jq -r '[.[] | select(.role == "coordinator").node] | join(" ")'; }
is_seated() { [[ " $(seats) " = *" $1 "* ]]; }
await eval '[ $(seats | wc -w) = 3 ]'
read -r former victim _ <<<"$(seats)"
export VP_NODE=$(vp nodes --json | jq '[.[] | select(.role != "coordinator").node][0]')
cat >shot <<'END'
need -t n$1 sh -c 'echo began; until [ -e go1 ]; do sleep 0.1; done' || exit
for k in 1 2 3 4 5; do need -t n$1 true || exit; done
echo rendered
until [ -e go2 ]; do sleep 0.1; done
for k in 1 2 3 4; do need true || exit; done
END
start shot vp run --place here shot "$victim"
await said shot began
trigger vp drain "$former"
trigger vp undrain "$former"
sleep 3 # The coordinators choose who writes the records.
touch go1
await said shot rendered
await eval 'vp jobs --json | jq -e ".[0].done == 6" >/dev/null'
vp cluster kill "$victim"
await eval 'is_seated $former && ! is_seated $victim'
touch go2
finish shot 30
expect 0 "began rendered"
job=$(vp jobs --json | jq '.[0].job')
within 5 eval 'vp jobs --json | jq -e ".[0] | .done == 10 and .failed == 0" >/dev/null' ||
	fail "ten needs gave 0, and the record has $(vp jobs --json | jq -c '.[0] | {done, failed}'); vp failures: $(vp failures $job --json | jq -c 'map(.reason)')"
