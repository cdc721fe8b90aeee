# A script's `echo >/dev/stderr` does not empty the file that has its detached job's output. Control: it has a client.
cluster 2
script='echo first; echo second >/dev/stderr; echo third'
if control; then vp run -c "$script" >log 2>&1; else vp wait "$(vp run --detach --output log -c "$script")"; fi
[ "$(paste -sd' ' log)" = "first second third" ] || fail "the output is: $(cat log)"
