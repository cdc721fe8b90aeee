# One user's runaway job fills the farm's /tmp, until no file or folder can be made there. Another user's job uses no temporary
# file, so it runs, as it would on Linux. One that uses its TMPDIR waits for room, and leaves nothing behind.
# Control: the runaway stops at 100 files.
mkdir scratch
mount -t tmpfs -o size=8m,nr_inodes=500 tmpfs scratch
machines 2
start runaway on 1 attacker vp run -c "n=0
	while [ \$n -lt $(either 1000 100) ] && true >/tmp/tile.\$n; do n=\$((n + 1)); done
	echo written; sleep 999"
await said runaway written
try shot 20 on 2 victim vp run -c 'need /bin/echo rendered'
expect 0 rendered
start user on 2 victim vp run -c 'echo begun; need sh -c "echo rendered >\$TMPDIR/picture; cat \$TMPDIR/picture"'
await said user begun
control || ! within 2 ended user || fail "a job ended for want of its TMPDIR: $(cat user.err)"
rm scratch/tmp/tile.*
finish user 20
expect 0 'begun rendered'
within 10 eval '[ "$(compgen -G "scratch/vp-*" | wc -l)" = 1 ]' || fail "left behind: $(ls -m scratch)"
