# A trapped signal comes faster than its trap runs. The script's trap for SIGHUP exits, as does its EXIT trap, and the script ends. Control: dash.
cluster 2
cat >script <<'END'
trap 'sleep 0.05' USR1
trap 'exit 7' HUP
trap 'echo bye; exit 8' EXIT
echo $$ >pid
while :; do sleep 0.1; done
END
launcher=$(either 'vp run' dash)
start job $launcher script
await test -s pid
start sender $launcher -c 'while kill -USR1 $0; do sleep 0.02; done' "$(cat pid)"
sleep 0.7
$launcher -c 'kill -HUP $0' "$(cat pid)"
finish job 12
expect 8 bye
