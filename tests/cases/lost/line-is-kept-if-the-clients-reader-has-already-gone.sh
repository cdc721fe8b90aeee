# `vp run -c 'echo "$line" && rm part' | upload`, where upload has already failed. The part stays. Control: dash.
cluster 2
echo picture >part
try job 20 bash -c "{ until [ -e gone ]; do sleep 0.05; done; $(either 'vp run' dash) -c 'read -r line <part; echo \"\$line\" && rm part'; echo \$? >status; } | { exec <&-; : >gone; }"
[ -e part ] || fail "echo succeeded and the part was removed; vp run gave $(cat status)"
