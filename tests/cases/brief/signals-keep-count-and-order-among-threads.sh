# A real program gets each signal once and in order, though it has several threads, and it is moved or parked.
# Time limit: 180 s
. lib/signal_tally.sh
tally_signals threads
