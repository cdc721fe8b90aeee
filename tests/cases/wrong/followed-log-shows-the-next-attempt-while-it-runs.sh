# A job's log is put aside, its node fails, and its next attempt makes a new log. `vp logs -f` shows that attempt's lines as
# they come. The control leaves the log where it is.
cluster 4
export VP_NODE=1
job=$(vp run --detach --retry 1 --output log -c 'if [ "$VP_ATTEMPT" = 1 ]; then migrate 4; echo the first attempt; else echo second; fi; while :; do sleep 1; done')
start follower vp logs -f "$job"
await said follower first
trigger mv log log.1
vp cluster kill 4
await grep -qs second log
within 10 said follower second || fail "the log has the second attempt's line, and vp logs -f does not print it"
