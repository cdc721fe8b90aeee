# A detached job appends to a file that is not its log, and then opens it anew with >/dev/fd/3, which empties it. Control: it has a client.
cluster 2
script='exec 3>>notes; echo first >&3; echo second >/dev/fd/3'
if control; then vp run -c "$script"; else vp wait "$(vp run --detach --output log -c "$script")"; fi
[ "$(paste -sd' ' notes)" = second ] || fail "the file has: $(paste -sd' ' notes)"
