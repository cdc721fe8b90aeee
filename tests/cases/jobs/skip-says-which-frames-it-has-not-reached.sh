# A loop has queued only frame 2 of `vp skip shot beauty.2,7`. The command must not give 0, since frame 7 will be rendered.
# In the control it names only frame 2.
cluster 2
vp run --detach --name shot -c 'for f in 2 7; do need --name beauty.$f sh -c ": >began.$f; sleep 1000"; done' >/dev/null
await test -e began.2
try skip 20 vp skip shot "beauty.2$(either ,7 '')"
await test -e began.7
if control; then expect 0 ''; else [[ $status = 1 && $seen = *beauty.7* ]] || fail "$seen"; fi
