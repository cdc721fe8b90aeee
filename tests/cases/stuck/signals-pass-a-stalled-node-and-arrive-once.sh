# The client's node stalls. Signals for the job arrive within 1 s each, and not again when the node wakes and reads them too.
cluster 4
cat >script <<'END'
migrate 2
for name in USR1 QUIT INT; do trap "echo $name >>heard" $name; done
trap exit USR2
: >heard
while :; do sleep 0.05 & wait; done
END
start job env VP_NODE=4 vp run --place here --grace 60 script
await test -e heard
trigger vp cluster pause 4
for name in QUIT INT; do
	sent=$(milliseconds)
	signal $name job
	await grep -q $name heard
	took=$(($(stat -c %.3Y heard | tr -d .) - sent))
	((took <= 1000)) || fail "$name took $took ms"
done
signal USR1 job
trigger vp cluster resume 4
await grep -q USR1 heard
signal USR2 job
finish job 20
[[ $status != none && $(paste -sd' ' heard) = 'QUIT INT USR1' ]] || fail "the job heard $(paste -sd' ' heard), and $seen"
