# Needs with -o, of which only "steady" may be skipped once $WORK/whim has changed. Run with --retry.
cd "$WORK" || exit
read -r whim <whim
exec <whim
make='read -r text; echo "= $0 runs ${#text}"; : >"$WORK/$0"'
echo "= $VP_ATTEMPT begins $whim"
mkdir -p "$whim"
need --retry 20 -o steady /bin/sh -c "$make" steady </dev/null
need --retry 20 -o argument /bin/sh -c "$make" argument "$whim" &
WHIM=$whim need --retry 20 -o variable /bin/sh -c "$make" variable &
{ cd "$whim" && need --retry 20 -o "$WORK/directory" /bin/sh -c "$make" directory; } &
{ need --retry 20 --timeout 1 -o signalled /bin/sh -c "trap 'exit 0' TERM; $make; sleep 600 & wait" signalled; echo "= signalled ended $?"; } &
need --retry 20 -o captured /bin/sh -c "$make" captured </dev/null >capture 2>/dev/null
echo "= captured gave $?"
cat capture
wait
echo "= $VP_ATTEMPT ends $whim"
