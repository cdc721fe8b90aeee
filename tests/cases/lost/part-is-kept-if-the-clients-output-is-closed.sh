# With `vp run -c 'cat part && rm part' >&-`, cat fails, and the part stays. Control: dash.
cluster 2
echo picture >part
try job 20 sh -c "$(either 'vp run' dash) -c 'cat part && rm part' >&-"
[ -e part ] || fail "the part was removed, though it was written nowhere; $seen"
