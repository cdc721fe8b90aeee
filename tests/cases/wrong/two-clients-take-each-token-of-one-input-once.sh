# Two `vp run` read one pipe of tokens, each an empty line. Between them they get each token once, as two shells do.
cluster 2
echo 'n=0; while read token; do n=$((n + 1)); done; echo $n' >count
run=$(either 'vp run' dash)
try both 25 bash -c "yes '' | head -n 3000 | { $run count <&0 & $run count; wait; }"
[[ $status = 0 && $((${output/ /+})) = 3000 ]] || fail "there were 3000 tokens; $seen"
