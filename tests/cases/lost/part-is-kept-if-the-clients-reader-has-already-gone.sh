# `vp run -c 'cat part && rm part' | upload`, and upload has failed before cat begins. cat gets SIGPIPE, and the part stays. Control: dash.
cluster 2
echo picture >part
echo 'until [ -e gone ]; do sleep 0.05; done; cat part && rm part' >shot
try job 20 sh -c "$(either 'vp run' dash) shot | { exec <&-; sleep 0.3; : >gone; }"
[ -e part ] || fail "the part was removed, though nobody could read it; $seen"
