# A real program gets each signal once, though it keeps executing itself with them blocked, and it is moved or parked.
# Time limit: 180 s
. lib/signal_tally.sh
tally_signals executes blocks
