# The history is on a file server. It stalls while a shot's frames end, and all the coordinators are restarted one by one meanwhile.
# Ctrl-C of another job does not wait. Afterwards each frame is in the files once, and a machine that had looked before sees them all.
# So does a workstation without the mount. A user cannot add to them. Control: nothing stalls or fails.
# Time limit: 150 s
plan='--cores 2 --history /mnt/files/history' machines 5
caching='' file_server 1 2 3 4 5
mark 1 /mnt/files
await works 1,2,3,4,5
on 4 vp usage >/dev/null
start shot on 5 vp run -c 'echo $$; batch() { for i in $(seq $1 $2); do need --name f$i sleep 0.0$((i % 10)) & done; wait; echo to $2; }
	batch 1 100; until [ -e stalled ]; do sleep 0.1; done; batch 101 200; until [ -e back ]; do sleep 0.1; done; batch 201 300'
await said shot 'to 100'
job=$(head -n 1 shot.out)
count() { cat server/history/"$job"/*.jsonl 2>/dev/null | jq -s "$1"; }
has() { [ "$(count length)" = "$1" ]; }
await has 100
for n in 1 2 3 4 5; do trigger signal STOP "view$n"; done
touch stalled
within 20 said shot 'to 200' || fail "frames waited for the history's server"
start other on 5 env --default-signal vp run -c 'need sh -c "echo up; exec sleep 1000" & wait'
await said other up
signal INT other
finish other 5; expect 130 up

for n in 1 2 3; do
	trigger on $n vp cluster restart $n >/dev/null
	await all_up 5
done
for n in 1 2 3 4 5; do signal CONT "view$n"; done
touch back
finish shot 30; expect 0 "$job to 100 to 200 to 300"
try frames 20 on 4 vp frames "$job" --json
[[ $status = 0 && $(jq 'map(select(.state == "done").name) | [length, (unique | length)] | add' frames.out) = 600 ]] || fail "$seen"
within 20 has 300 || fail "the files have $(count length) lines"
[ "$(count 'map(.name) | unique | length')" = 300 ] || fail "a frame is in the files twice"
workstation
try far 20 on 9 vp frames "$job" --json
[ "$status" = 0 ] && cmp -s frames.out far.out || fail "$seen"
[ "$(on 9 vp usage --json --by job | jq ".[] | select(.job == $job).attempts")" = 300 ] || fail "the workstation's vp usage is short"
! victim sh -c "echo >>$(echo server/history/"$job"/*.jsonl) || touch server/history/$job/1.1.jsonl || mkdir server/history/1" 2>/dev/null ||
	fail "a user can write the history"
