# A machine with `transient = true` spoils frames, so the operator closes it "through reboots" with `vp drain --reason`, and it is then rebooted in good order.
# It gets no frame until `vp undrain`. Control: it is not transient.
plan="--cores 2 $(either '--transient 4' '')" machines 4
on 1 vp drain --reason 'bad memory' 4
on 4 vp cluster stop 4 >/dev/null
on 4 vp cluster up >/dev/null || true
await eval 'on 1 vp nodes --json | jq -e "any(.node == 4 and .state != \"down\")" >/dev/null'
try shot 30 on 1 vp run need --each 1-8 sh -c 'sleep 2; hostname'
[ "$status" = 0 ] || fail "set-up: $seen"
! grep -q render4 shot.out || fail "the closed machine rendered $(grep -c render4 shot.out) of 8 frames: $(on 1 vp nodes -o node=,state=,why= | tail -n 1)"
