# A real program gets each signal once and in order, though some are repeated, and it is moved or parked.
# Time limit: 180 s
. lib/signal_tally.sh
tally_signals returns masks
