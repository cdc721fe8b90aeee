# A bash that was started with `&` ignores or blocks SIGTRAP for as long as it means to, whatever other traps it sets.
cat >frame <<'END'
[ "$1" != sets ] || trap '' TRAP
trap '' HUP
kill -TRAP $$
trap '' USR1
sh -c 'kill -TRAP $$; echo survived'
END
in_job 'survived survived survived survived' <<'END'
#!/bin/bash
bash frame sets & wait
(trap '' TRAP; trap '' HUP; kill -TRAP $BASHPID; echo survived) & wait
env --ignore-signal=TRAP bash frame & wait
env --block-signal=TRAP bash -c "trap '' HUP; kill -TRAP \$\$; echo survived" & wait
END
