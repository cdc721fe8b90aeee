# Two machines of eight lose half their packets. The other six stay busy. Control: no packet is lost.
# Time limit: 300 s
busy_farm
trigger lossy 7
trigger lossy 8
stay_busy 1 2 3 4 5 6
