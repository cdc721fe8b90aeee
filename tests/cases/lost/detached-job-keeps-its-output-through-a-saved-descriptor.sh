# A script saves its output under descriptor 3 and writes to /dev/fd/3. Its detached job's log keeps the earlier lines. Control: it has a client.
cluster 2
script='exec 3>&1; echo first; echo second >/dev/fd/3; echo third'
if control; then vp run -c "$script" >log 2>&1; else vp wait "$(vp run --detach --output log -c "$script")"; fi
[ "$(paste -sd' ' log)" = "first second third" ] || fail "the output is: $(cat log)"
