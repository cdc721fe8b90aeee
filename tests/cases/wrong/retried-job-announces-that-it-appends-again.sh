# `vp run --retry 1 shot >>all`: the lost attempt's lines stay, as after a rerun on Linux, and the retry is announced. Control: `>all`.
cluster 6
export VP_NODE=1
start job sh -c "vp run --retry 1 -c 'echo one; [ \$VP_ATTEMPT = 2 ] || { migrate 5; touch begun; sleep 100; }; echo two' $(either '>>' '>')all && cat all"
await test -e begun
vp cluster kill 5 >/dev/null
finish job 25
expect 0 "$(either 'one one two' 'one two')"
grep -q 'running the job again' job.err || fail "$seen"
