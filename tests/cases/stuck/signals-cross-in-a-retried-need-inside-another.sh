# A frame runs under two needs with --retry, one inside the other. It reports progress to its parent with SIGUSR1, while its launcher sends it
# SIGUSR2. Every kill returns. In the control the inner need has no --retry.
cluster 3
install /dev/stdin render <<'END'
#!/bin/dash
trap '' USR1 USR2
: >begun
for i in $(seq 300); do kill -USR1 $PPID; done
: >reported
until [ -e go ]; do sleep 0.1; done
END
try shot 20 vp run -c "trap '' USR1; need --retry 1 need $(either '--retry 1' '') ./render &
	until [ -e begun ]; do :; done; until [ -e reported ]; do kill -USR2 \$!; done; : >go; wait \$! && echo done"
expect 0 'done'
