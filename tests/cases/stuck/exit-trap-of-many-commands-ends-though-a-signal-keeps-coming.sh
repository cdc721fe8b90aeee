# A script's EXIT trap runs a dozen programs, while a helper keeps sending USR1 faster than its trap runs. shell.md says that such
# a signal does not hold the EXIT trap up for ever. In the control the helper sends it more slowly than the trap runs.
cluster 2
cat >shot <<END
trap 'sleep 0.05' USR1
trap 'for i in \$(seq 12); do /bin/echo \$i; done; kill \$helper' EXIT
{ while kill -USR1 \$\$; do sleep $(either 0.02 0.5); done; } 2>/dev/null &
helper=\$!
exit 3
END
try shot 40 vp run vsh shot
expect 3 '1 2 3 4 5 6 7 8 9 10 11 12'
