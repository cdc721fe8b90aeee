# After `vp run --retry 1 shot >report`, a heading that differs in each attempt is there once, or else the job fails.
# The control loses no node.
vp cluster up --nodes 4 --cores 2 >/dev/null
cat >shot <<'END'
echo "heading of run $$"
need -o 1.exr sh -c 'echo picture >1.exr; echo frame1'
[ "$VP_ATTEMPT" != 1 ] || migrate 4
: >halfway
until [ -e go ]; do sleep 0.1; done
END
start job sh -c 'VP_NODE=1 exec vp run --retry 1 shot >report'
await test -e halfway
trigger vp cluster kill 4
touch go
finish job 40
[[ $status != none && ($status != 0 || $(grep -c heading report) = 1) ]] || fail "the job gave $status, and the report has: $(paste -sd, report)"
