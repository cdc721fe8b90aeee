# Two machines of eight lose half their packets, and one of them is a coordinator. It gives up its seat, and the other six stay busy.
# Control: no packet is lost.
# Time limit: 120 s
busy_farm
trigger lossy 3
trigger lossy 8
trigger within 30 has_no_seat 3 || fail "machine 3 is still a coordinator after 30 s"
stay_busy 1 2 4 5 6 7
were_busy_at_first 1 2 4 5 6 7
trigger has_no_seat 3 || fail "machine 3 is a coordinator again"
