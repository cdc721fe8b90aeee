# A script's EXIT trap waits for its 60 frames, which each send SIGUSR1 at about the same moment, and then counts them at once.
# Control: the script waits before it exits.
cat >shot <<END
told=0
trap 'told=\$((told + 1)); sleep 0.05' USR1
finish() { : >go; until wait; do :; done; echo \$told; }
for frame in \$(seq 60); do { until [ -e go ]; do sleep 0.1; done; sleep 0.\$((frame + 10)); kill -USR1 \$\$ || echo refused; } & done
$(either 'trap finish EXIT' finish)
END
cluster 3
try shot 30 vp run shot
expect 0 60
