# A real program gets each signal once and in order, though its handlers read and fork, and it is moved or parked.
# Time limit: 180 s
. lib/signal_tally.sh
tally_signals reads forks
