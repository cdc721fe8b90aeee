dash -c '
for i in 1 2 3 4 5 6; do (/bin/sleep 0.3; exit $i) & pids="$pids $!"; done
for pid in $pids; do wait $pid; echo $?; done'
