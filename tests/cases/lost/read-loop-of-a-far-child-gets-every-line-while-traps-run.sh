# As read-loop-gets-every-line-while-traps-run, but the shell has moved away from the node that opened its file.
seq 3000 >frames
cat >shot <<'END'
exec <frames
$1 2
started=0
trap : CHLD
while read -r frame; do
	: "$frame" &
	started=$((started + 1))
done
trap - CHLD
wait
echo "$started"
END
trigger cluster 4
for round in $(seq 10); do
	try shot 25 env VP_NODE=1 $(either 'vp run' dash) shot "$(either migrate :)"
	expect 0 3000
done
