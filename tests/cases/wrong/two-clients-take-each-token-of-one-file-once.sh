# Two `vp run` read one open file of tokens, each an empty line. Between them they get each token once, as two shells do.
cluster 2
echo 'n=0; while read token; do n=$((n + 1)); done; echo $n' >count
head -c 200000 /dev/zero | tr '\0' '\n' >list
run=$(either 'vp run' dash)
try both 25 bash -c "{ $run count <&0 & $run count; wait; } <list"
[[ $status = 0 && $((${output/ /+})) = 200000 ]] || fail "there were 200000 tokens; $seen"
