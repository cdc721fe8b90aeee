exec 4<numbers
for _ in 1 2 3 4 5 6; do
	{ read -r a <&4; sleep 0.2; echo "$a"; } &
	wait
done
cksum <&4
