# Three SIGUSR1 are sent to a script while its trap for SIGTERM runs, which then exits. Signals do not merge, so the trap for SIGUSR1 runs three times.
# Control: the first trap only tells the script to end.
cluster 2
cat >script <<END
trap 'echo usr1' USR1
trap 'echo term; until [ -e go ]; do :; done; $(either 'exit 7' is_over=1)' TERM
echo \$\$ >pid
until [ "\$is_over" ]; do sleep 0.1; done
sleep 0.1; exit 7
END
start job vp run script
await test -s pid
vp kill -s TERM "$(cat pid)"
await said job term
for _ in 1 2 3; do vp kill -s USR1 "$(cat pid)"; done
touch go
finish job 10
expect 7 'term usr1 usr1 usr1'
