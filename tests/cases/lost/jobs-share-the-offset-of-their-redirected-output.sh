# Jobs and the shell that starts them write to one `>log`, in turn and at once. No line overwrites another. Control: dash.
cluster 3
echo 'for who in a b; do { seq -f "$1$who %g" 200; echo "$1$who done" >&2; } & done; wait' >shot
run=$(either 'vp run' dash)
try all 30 sh -c "{ echo first; $run shot 1; echo between; $run shot 2 & $run shot 3 & echo beside; wait; echo last; } >log 2>&1"
expect 0 ""
[ "$(sort -u log | grep -cxE '[1-3][ab] ([0-9]+|done)|first|between|beside|last')" = 1210 ] || fail "the log has $(wc -l <log) lines of 1210"
[ "$(sed -n '1p;404p;$p' log | xargs)" = "first between last" ] || fail "the shell's own lines are out of place"
