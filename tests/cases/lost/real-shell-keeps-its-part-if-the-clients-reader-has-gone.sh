# `vp run bash shot | upload`, and upload fails after taking many lines. The next echo fails, so the part stays. Control: plain Linux.
cluster 2
cat >shot <<'END'
trap '' PIPE
for i in {1..3000}; do echo $i; done
until [ -e gone ]; do :; done
echo picture 2>/dev/null && rm part
END
: >part
try job 20 sh -c "$(either 'vp run' '') bash shot | { head -n 3000 | tail -n 1; exec <&-; sleep 0.3; : >gone; }"
expect 0 3000
[ -e part ] || fail "the part was removed, though nobody could read it; $seen"
