# A machine is to be reclaimed, and `vp drain --deadline` waits in one terminal. The reclaim is called off, and `vp undrain` in another
# gives 0. The node is then open, and its frame is not killed. Control: the first command was interrupted beforehand.
vp cluster up --nodes 4 --cores 1 --devices 2=gpu:1 >/dev/null
start shot vp run -c 'need -r gpu=1 sh -c "echo began; sleep 12; echo rendered"'
await said shot began
state() { vp nodes --json | jq -r '.[1].state'; }
start drain vp drain --wait --deadline 10 2
sleep 1.5
if control; then signal INT drain; fi
try undrain 3 vp undrain 2
undrained=$status
finish shot 20
[[ $undrained != 0 || ($status = 0 && $(state) = up) ]] || fail "undrain gave 0, yet the node is $(state), and $seen"
