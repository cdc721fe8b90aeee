i=0 total=0
while [ $((i += 1)) -le 100000 ]; do eval "cell_$((i % 1000))=$i; total=\$((total + cell_$((i % 1000))))"; done
echo "$total"
