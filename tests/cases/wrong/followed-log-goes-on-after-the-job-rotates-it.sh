# A job puts its log aside and goes on in a new one of the same name. `vp logs -f` prints those lines too, as `vp logs` does.
# The control keeps one file.
cluster 1
job=$(vp run --detach --output log -c "echo the first pass; until [ -e go ]; do sleep 0.1; done; $(either 'mv log log.1' :); exec >>log; echo last")
start follower vp logs -f "$job"
await said follower first
touch go
finish follower 15
expect 0 "the first pass last"
