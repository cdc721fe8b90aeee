# The link of a coordinator's machine is down for 2 s in every 3, which is never long enough for a verdict. It gives up its seat,
# and the other machines then stay busy. Control: the link stays up.
# Time limit: 120 s
busy_farm
flap() { while unplug 3; do sleep 2; heal; sleep 1; done; }
trigger start flap flap
trigger within 30 has_no_seat 3 || fail "machine 3 is still a coordinator after 30 s"
stay_busy 1 2 4 5 6 7 8
trigger has_no_seat 3 || fail "machine 3 is a coordinator again"
