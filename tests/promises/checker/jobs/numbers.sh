# numbers.sh HABIT...: frames take numbers from one file, under a lock. See `number` in witness.c.
hello
k=0
for habit; do
	k=$((k + 1))
	{ be "c$k"; become number "$habit" 8; } &
done
collect
leave 0
