# A script counts its running subshells by its own name, as one that limits its frames does. `pgrep -x` and `pidof -x` find the
# script and both subshells. Control: plain Linux.
in_job 'pgrep pidof' <<'END'
#!/bin/sh
for frame in 1 2; do
	{ until [ -e go ]; do sleep 0.1; done; } &
done
[ "$(pgrep -xc script)" -lt 3 ] || echo pgrep
[ "$(pidof -x script | wc -w)" -lt 3 ] || echo pidof
touch go
wait
END
