# `vp run --retry 1 shot >>all`: the file has had nothing else, so the lost attempt's lines are taken back, or the status is not 0. Control: `>all`.
cluster 6
export VP_NODE=1
start job sh -c "vp run --retry 1 -c 'echo one; [ \$VP_ATTEMPT = 2 ] || { migrate 5; touch begun; sleep 100; }; echo two' $(either '>>' '>')all && cat all"
await test -e begun
vp cluster kill 5 >/dev/null
finish job 25
expect_or_failure "one two"
